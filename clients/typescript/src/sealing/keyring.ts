/** The directory that `nauset member publish-key` and `nauset inbox import-disclosure` write. This client only reads it. */
import { existsSync, opendirSync, readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { parseKeyFile } from "../wire/credentials.js";
import { type HpkeKeyPair, deriveKeyPair } from "./hpke.js";

/** A lookup derives the file name, so it finds a file that was installed later. */
export class Keyring {
  readonly #keyPairsByName = new Map<string, HpkeKeyPair>();
  private readonly reportedNames = new Set<string>();

  private constructor(private readonly directory: string) {}

  /** Throws unless the directory can be read. */
  static open(directory: string): Keyring {
    opendirSync(directory).closeSync();
    return new Keyring(resolve(directory));
  }

  /** @internal */
  findKeyPair(publicKey: Buffer): HpkeKeyPair | undefined {
    const name = `${publicKey.toString("hex")}.key`;
    const keyMaterial = this.#keyPairsByName.has(name) ? undefined : this.readSecret(name);
    if (keyMaterial !== undefined) {
      const keyPair = deriveKeyPair(keyMaterial);
      if (publicKey.equals(keyPair.publicKey)) {
        this.#keyPairsByName.set(name, keyPair);
      } else {
        // With a wrong key, a valid payload would appear to be invalid.
        this.reportFile(name, "its name is not its public key");
      }
    }
    return this.#keyPairsByName.get(name);
  }

  /** @internal */
  findSeed(keyBlockId: Buffer): Buffer | undefined {
    return this.readSecret(`${keyBlockId.toString("hex")}.seed`);
  }

  /** A file that is still being copied must not stop a reader. */
  private readSecret(name: string): Buffer | undefined {
    const path = join(this.directory, name);
    try {
      return existsSync(path) ? parseKeyFile(readFileSync(path, "utf8")) : undefined;
    } catch (error) {
      this.reportFile(name, (error as Error).message);
      return undefined;
    }
  }

  private reportFile(name: string, reason: string): void {
    if (!this.reportedNames.has(name)) {
      this.reportedNames.add(name);
      process.emitWarning(`ignoring keyringFile=${join(this.directory, name)} until it is repaired: ${reason}`);
    }
  }
}
