/** The optional fields of an entry of protocol version 4. */
import { ByteReader, VerificationError } from "./encoding.js";

export interface Attributes {
  requestDigest?: Buffer;
  /** Member indexes. */
  recipients?: number[];
  /** Present if the payload is sealed. */
  directoryVersion?: number;
  /** In an entry of kind OPEN_SESSION. */
  session?: { number: bigint; nonce: Buffer; firstSequence: bigint; usedSession: bigint };
}

enum AttributeType {
  REQUEST_DIGEST = 1,
  RECIPIENTS = 3,
  ENCRYPTION = 4,
  SESSION_START = 5,
}

export function decodeAttributes(items: Buffer): Attributes {
  const attributes: Attributes = {};
  for (const reader = new ByteReader(items); reader.hasRemaining();) {
    const type = reader.readInteger(1);
    const encodedValue = reader.readShortBytes();
    const value = new ByteReader(encodedValue);
    switch (type) {
      case AttributeType.REQUEST_DIGEST:
        attributes.requestDigest = encodedValue;
        break;
      case AttributeType.RECIPIENTS:
        attributes.recipients = Array.from({ length: encodedValue.length / 2 }, () => value.readInteger(2));
        break;
      case AttributeType.ENCRYPTION:
        value.readInteger(1); // The mode.
        attributes.directoryVersion = value.readInteger(4);
        break;
      case AttributeType.SESSION_START:
        attributes.session = {
          number: value.readLong(),
          nonce: value.readFixedBytes(8),
          firstSequence: value.readLong(),
          usedSession: value.readLong(),
        };
        break;
      default:
        throw new VerificationError(`no entry has attributeType=${type}`);
    }
  }
  return attributes;
}
