/** The primitives of docs/wire-format.md. */
import { hash } from "node:crypto";

export const FORMAT_VERSION = 1;
export const DIGEST_BYTES = 32;
export const ZERO_DIGEST: Buffer = Buffer.alloc(DIGEST_BYTES);
/** The first protocol version whose envelopes, entries and headers start with V4_PREFIX, and this client's highest. */
export const V4_PROTOCOL_VERSION = 4;
export const V4_PREFIX = Buffer.from([0x84]);

/** A validator sent something that violates its encoding or fails verification. */
export class VerificationError extends Error {}

export function encodeInteger(value: number, sizeBytes: 1 | 2 | 4): Buffer {
  const encoded = Buffer.alloc(sizeBytes);
  encoded.writeUIntBE(value, 0, sizeBytes);
  return encoded;
}

export function encodeLong(value: bigint): Buffer {
  const encoded = Buffer.alloc(8);
  encoded.writeBigUInt64BE(value);
  return encoded;
}

export function encodeBytes(content: Uint8Array): Buffer {
  return Buffer.concat([encodeInteger(content.length, 4), content]);
}

export function encodeShortBytes(content: Uint8Array): Buffer {
  return Buffer.concat([encodeInteger(content.length, 1), content]);
}

export function encodeList(elements: Uint8Array[]): Buffer {
  return Buffer.concat([encodeInteger(elements.length, 4), ...elements]);
}

const tagsByName = new Map<string, Buffer>();

export function encodeTag(name: string): Buffer {
  let tag = tagsByName.get(name);
  if (tag === undefined) {
    tag = Buffer.from(`nauset.${name}\0`, "ascii");
    tagsByName.set(name, tag);
  }
  return tag;
}

export function computeHash(name: string, ...parts: Uint8Array[]): Buffer {
  // A digest that Node returns as a Buffer has its own allocation, which costs as much as the hash.
  return Buffer.from(hash("sha256", Buffer.concat([encodeTag(name), ...parts]), "binary"), "binary");
}

export function createSignedMessage(clusterId: Buffer, name: string, ...parts: Uint8Array[]): Buffer {
  return createEpochSignedMessage(clusterId, 0, name, ...parts);
}

export function createEpochSignedMessage(
  clusterId: Buffer,
  epoch: number,
  name: string,
  ...parts: Uint8Array[]
): Buffer {
  return Buffer.concat([
    encodeTag(name),
    encodeInteger(FORMAT_VERSION, 2),
    clusterId,
    encodeInteger(epoch, 4),
    ...parts,
  ]);
}

export class ByteReader {
  private offset = 0;

  constructor(private readonly input: Buffer) {}

  getOffset(): number {
    return this.offset;
  }

  hasRemaining(): boolean {
    return this.offset < this.input.length;
  }

  readFixedBytes(sizeBytes: number): Buffer {
    if (sizeBytes > this.input.length - this.offset) {
      throw new VerificationError(
        `sizeBytes=${sizeBytes} at offset=${this.offset} exceeds length=${this.input.length}`,
      );
    }
    this.offset += sizeBytes;
    return this.input.subarray(this.offset - sizeBytes, this.offset);
  }

  readInteger(sizeBytes: 1 | 2 | 4): number {
    return this.readFixedBytes(sizeBytes).readUIntBE(0, sizeBytes);
  }

  readLong(): bigint {
    return this.readFixedBytes(8).readBigUInt64BE();
  }

  readBytes(): Buffer {
    return this.readFixedBytes(this.readInteger(4));
  }

  /** Reads a length of one byte, and that many bytes. */
  readShortBytes(): Buffer {
    return this.readFixedBytes(this.readInteger(1));
  }

  /** Returns true, and consumes it, if the next byte is V4_PREFIX. */
  consumeV4Prefix(): boolean {
    const hasPrefix = this.input[this.offset] === V4_PREFIX[0];
    this.offset += hasPrefix ? 1 : 0;
    return hasPrefix;
  }

  readList<Element>(readElement: () => Element): Element[] {
    const elements: Element[] = [];
    for (const count = this.readInteger(4); elements.length < count;) {
      elements.push(readElement());
    }
    return elements;
  }

  checkEnd(): void {
    if (this.hasRemaining()) {
      throw new VerificationError(`length=${this.input.length}; expected ${this.offset}`);
    }
  }
}
