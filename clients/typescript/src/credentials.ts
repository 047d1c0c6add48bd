/** A gateway's or reader's key, and what it signs. */
import { readFileSync } from "node:fs";
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  DIGEST_BYTES,
  computeHash,
  createSignedMessage,
  encodeBytes,
  encodeInteger,
  encodeList,
  encodeLong,
} from "./encoding.js";

export type Role = "gateway" | "reader";

export enum EntryKind {
  INSTRUCTION,
  CANCELLATION,
  ENROLMENT,
  REVOCATION,
}

export function encodeIdentity(role: Role, memberIndex: number, publicKey: Uint8Array): Buffer {
  return Buffer.concat([encodeInteger(role === "reader" ? 1 : 0, 1), encodeInteger(memberIndex, 2), publicKey]);
}

export class Credentials {
  readonly clientId: Buffer;
  readonly #identity: Buffer;
  readonly #seed: Buffer;

  constructor(role: Role, memberIndex: number, keyFileText: string) {
    const seedHex = /^nauset-secret-key-v1\s+([0-9a-fA-F]{64})$/.exec(keyFileText.trim())?.[1];
    if (seedHex === undefined) {
      throw new Error("not a key file; expected nauset-secret-key-v1 and 64 hexadecimal digits");
    }
    this.#seed = Buffer.from(seedHex, "hex");
    this.#identity = encodeIdentity(role, memberIndex, ed25519.getPublicKey(this.#seed));
    this.clientId = computeHash("client-id", this.#identity);
  }

  static readFile(role: Role, memberIndex: number, path: string): Credentials {
    return new Credentials(role, memberIndex, readFileSync(path, "utf8"));
  }

  /** @param validatorKey empty if it is the validator's key in the genesis file */
  signToken(clusterId: Buffer, validatorIndex: number, validatorKey: Buffer = Buffer.alloc(0)): Buffer {
    const index = encodeInteger(validatorIndex, 2);
    const message = createSignedMessage(clusterId, "client-authentication", this.#identity, index, validatorKey);
    return Buffer.concat([this.#identity, ed25519.sign(message, this.#seed)]);
  }

  /** Signs an ordered envelope of instructions. */
  signEnvelope(clusterId: Buffer, firstSequence: bigint, payloads: Uint8Array[]): Buffer {
    const kindAndFlag = Buffer.from([EntryKind.INSTRUCTION, 1]);
    const previousLink: Buffer = Buffer.alloc(DIGEST_BYTES);
    const lastLink = payloads.reduce<Buffer>(
      (link, payload, index) =>
        computeHash("link", link, kindAndFlag, encodeLong(firstSequence + BigInt(index)), payload),
      previousLink,
    );
    return Buffer.concat([
      kindAndFlag,
      this.clientId,
      previousLink,
      encodeLong(firstSequence),
      encodeList(payloads.map(encodeBytes)),
      ed25519.sign(createSignedMessage(clusterId, "envelope", this.clientId, lastLink), this.#seed),
    ]);
  }
}
