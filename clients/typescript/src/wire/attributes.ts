/** The optional fields of an instruction or entry of protocol version 4. */
import { ByteReader, VerificationError, encodeInteger, encodeLong, encodeShortBytes } from "./encoding.js";

export interface Attributes {
  requestDigest?: Buffer;
  /** In Unix milliseconds of block time. Entries omit it. */
  deadlineMillis?: bigint;
  /** Member indexes, ascending. */
  recipients?: number[];
  /** Present if the payload is sealed. */
  directoryVersion?: number;
  /** In an entry of kind OPEN_SESSION. */
  session?: { number: bigint; nonce: Buffer; firstSequence: bigint; usedSession: bigint };
}

enum AttributeType {
  REQUEST_DIGEST = 1,
  DEADLINE = 2,
  RECIPIENTS = 3,
  ENCRYPTION = 4,
  SESSION_START = 5,
}

const ENCRYPTION_MODE = Buffer.from([1]);

/** Returns the items of an instruction, without their total length. */
export function encodeAttributes({ requestDigest, deadlineMillis, recipients, directoryVersion }: Attributes): Buffer {
  const parts: Buffer[] = [];
  const addItem = (type: AttributeType, ...value: Buffer[]) =>
    parts.push(encodeInteger(type, 1), encodeShortBytes(Buffer.concat(value)));
  if (requestDigest !== undefined) {
    addItem(AttributeType.REQUEST_DIGEST, requestDigest);
  }
  if (deadlineMillis !== undefined) {
    addItem(AttributeType.DEADLINE, encodeLong(deadlineMillis));
  }
  if (recipients !== undefined) {
    addItem(AttributeType.RECIPIENTS, ...recipients.map((memberIndex) => encodeInteger(memberIndex, 2)));
  }
  if (directoryVersion !== undefined) {
    addItem(AttributeType.ENCRYPTION, ENCRYPTION_MODE, encodeInteger(directoryVersion, 4));
  }
  return Buffer.concat(parts);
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
      case AttributeType.DEADLINE:
        attributes.deadlineMillis = value.readLong();
        break;
      case AttributeType.RECIPIENTS:
        attributes.recipients = Array.from({ length: encodedValue.length / 2 }, () => value.readInteger(2));
        break;
      case AttributeType.ENCRYPTION:
        if (!value.readFixedBytes(1).equals(ENCRYPTION_MODE)) {
          throw new VerificationError(`encryptionMode=${encodedValue[0]}; expected ${ENCRYPTION_MODE[0]}`);
        }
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
        throw new VerificationError(`attributeType=${type} is unknown`);
    }
  }
  return attributes;
}
