/** The members' published encryption keys. */
import { ByteReader, ZERO_DIGEST, computeHash } from "./encoding.js";

/** Member index, X25519 key, and the flag that retires the previous key. */
export const PUBLICATION_BYTES = 35;

interface PublishedKey {
  /** The lowest directory version that has it. */
  version: number;
  publicKey: Buffer;
}

/** Immutable. Trust it only if its digest is that of a verified header. */
export class KeyDirectory {
  static readonly EMPTY = new KeyDirectory(0, ZERO_DIGEST, new Map());

  private constructor(
    readonly version: number,
    readonly digest: Buffer,
    private readonly keysByMember: ReadonlyMap<number, readonly PublishedKey[]>,
  ) {}

  /** Returns the directory after the concatenated publications. */
  addPublications(publications: Buffer): KeyDirectory {
    let { version, digest } = this;
    const keysByMember = new Map([...this.keysByMember].map(([memberIndex, keys]) => [memberIndex, [...keys]]));
    for (const reader = new ByteReader(publications); reader.hasRemaining();) {
      const publication = reader.readFixedBytes(PUBLICATION_BYTES);
      digest = computeHash("directory", digest, computeHash("payload", publication));
      const memberIndex = publication.readUInt16BE();
      const keys = keysByMember.get(memberIndex) ?? [];
      keys.push({ version: ++version, publicKey: publication.subarray(2, -1) });
      keysByMember.set(memberIndex, keys);
    }
    return new KeyDirectory(version, digest, keysByMember);
  }

  /** Returns the member's newest key at a version. */
  findKey(memberIndex: number, version = this.version): PublishedKey | undefined {
    if (version > this.version) {
      throw new RangeError(`version=${version}; expected at most ${this.version}`);
    }
    return this.keysByMember.get(memberIndex)?.findLast((key) => key.version <= version);
  }
}
