/** A gateway's or reader's key, and what it signs. */
import { readFileSync } from "node:fs";
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  DIGEST_BYTES,
  V4_PREFIX,
  V4_PROTOCOL_VERSION,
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
  OPEN_SESSION,
  UNDELIVERABLE,
  ENCRYPTION_KEY,
}

const NO_SESSION = Buffer.alloc(16);
const NO_ATTRIBUTES = Buffer.alloc(1);

export function usesGatewaySequence(kind: EntryKind): boolean {
  return kind === EntryKind.INSTRUCTION || kind === EntryKind.CANCELLATION || kind === EntryKind.UNDELIVERABLE;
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

  /** Signs an ordered envelope of instructions, for a cluster in which protocolVersion is active. */
  signEnvelope(
    clusterId: Buffer,
    firstSequence: bigint,
    payloads: Uint8Array[],
    protocolVersion = V4_PROTOCOL_VERSION,
  ): Buffer {
    const isV4 = protocolVersion >= V4_PROTOCOL_VERSION;
    const kindAndFlag = Buffer.from([EntryKind.INSTRUCTION, 1]);
    const previousLink: Buffer = Buffer.alloc(DIGEST_BYTES);
    const lastLink = payloads.reduce<Buffer>((link, payload, index) => {
      const sequence = encodeLong(firstSequence + BigInt(index));
      return isV4
        ? computeHash("link4", link, kindAndFlag, NO_SESSION, sequence, computeHash("payload", payload), NO_ATTRIBUTES)
        : computeHash("link", link, kindAndFlag, sequence, payload);
    }, previousLink);
    return Buffer.concat([
      ...(isV4 ? [V4_PREFIX, kindAndFlag, this.clientId, NO_SESSION] : [kindAndFlag, this.clientId]),
      previousLink,
      encodeLong(firstSequence),
      encodeList(payloads.map((payload) => Buffer.concat([...(isV4 ? [NO_ATTRIBUTES] : []), encodeBytes(payload)]))),
      ed25519.sign(createSignedMessage(clusterId, "envelope", this.clientId, lastLink), this.#seed),
    ]);
  }
}
