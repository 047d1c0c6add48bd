/** A gateway's or reader's key. */
import { type KeyObject, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { computeHash, createSignedMessage, encodeInteger } from "./encoding.js";

export type Role = "gateway" | "reader";

/** The DER of an Ed25519 private key in PKCS #8, up to its seed. */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

export function encodeIdentity(role: Role, memberIndex: number, publicKey: Uint8Array): Buffer {
  return Buffer.concat([encodeInteger(role === "reader" ? 1 : 0, 1), encodeInteger(memberIndex, 2), publicKey]);
}

/** Returns the seed in the text of a key file. */
export function parseKeyFile(text: string): Buffer {
  const seedHex = /^nauset-secret-key-v1\s+([0-9a-fA-F]{64})$/.exec(text.trim())?.[1];
  if (seedHex === undefined) {
    throw new Error("not a key file; expected nauset-secret-key-v1 and 64 hexadecimal digits");
  }
  return Buffer.from(seedHex, "hex");
}

export class Credentials {
  readonly clientId: Buffer;
  readonly #identity: Buffer;
  readonly #privateKey: KeyObject;

  constructor(
    readonly role: Role,
    readonly memberIndex: number,
    keyFileText: string,
  ) {
    const key = Buffer.concat([PKCS8_PREFIX, parseKeyFile(keyFileText)]);
    this.#privateKey = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const publicKey = Buffer.from(createPublicKey(this.#privateKey).export({ format: "jwk" }).x!, "base64url");
    this.#identity = encodeIdentity(role, memberIndex, publicKey);
    this.clientId = computeHash("client-id", this.#identity);
  }

  static readFile(role: Role, memberIndex: number, path: string): Credentials {
    return new Credentials(role, memberIndex, readFileSync(path, "utf8"));
  }

  /** @param validatorKey empty if it is the validator's key in the genesis file */
  signToken(clusterId: Buffer, validatorIndex: number, validatorKey: Buffer = Buffer.alloc(0)): Buffer {
    const index = encodeInteger(validatorIndex, 2);
    const message = createSignedMessage(clusterId, "client-authentication", this.#identity, index, validatorKey);
    return Buffer.concat([this.#identity, sign(null, message, this.#privateKey)]);
  }

  /** Authorizes every instruction of the hash chain that ends with lastLink. */
  signLink(clusterId: Buffer, lastLink: Buffer): Buffer {
    return sign(null, createSignedMessage(clusterId, "envelope", this.clientId, lastLink), this.#privateKey);
  }
}
