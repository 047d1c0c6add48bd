/** Opens sealed entries. All parties that have their key get the same result, whatever the sender does. */
import { type KeyObject, timingSafeEqual } from "node:crypto";
import { LruCache } from "../lru-cache.js";
import { waitForTurn } from "../turns.js";
import type { KeyDirectory } from "../wire/directory.js";
import { computeHash } from "../wire/encoding.js";
import type { Entry } from "../wire/entry.js";
import {
  SLOT_BYTES,
  computeContext,
  computeKeyBlock,
  computeOverheadBytes,
  decryptContent,
  deriveContentKey,
  listParties,
} from "./format.js";
import { decryptMessage } from "./hpke.js";
import type { Keyring } from "./keyring.js";

/** A member that receives from 9,000 gateways with shared key blocks needs 9,000 per hour and recipient set. */
const MAX_CACHED_VERDICTS = 65_536;

export type OpenedPayload =
  | { status: "valid"; plaintext: Buffer }
  /** With "invalid", no party reads a plaintext. With "key_unavailable", the entry is undecided. */
  | { status: "invalid" | "key_unavailable"; plaintext?: undefined };

/** The content key, if the key block has passed the re-encryption check. */
type Verdict = KeyObject | "invalid" | "key_unavailable";

export class PayloadOpener {
  /** By the index of the sender's member, the key blocks that were not cached. */
  readonly missCountsByMember = new Map<number, number>();
  readonly #verdicts: LruCache<Promise<Verdict>>;

  constructor(
    private readonly clusterId: Buffer,
    private readonly keyring: Keyring | undefined,
    maxCachedVerdicts = MAX_CACHED_VERDICTS,
  ) {
    this.#verdicts = new LruCache(maxCachedVerdicts);
  }

  /** @param directory of at least the entry's directory version */
  async openEntry(
    { clientId, memberIndex, attributes, payload }: Pick<Entry, "clientId" | "memberIndex" | "attributes" | "payload">,
    directory: KeyDirectory,
  ): Promise<OpenedPayload> {
    const { recipients = [], directoryVersion } = attributes;
    if (directoryVersion === undefined) {
      return { status: "valid", plaintext: payload };
    }
    const parties = listParties(memberIndex, recipients);
    if (payload.length < computeOverheadBytes(parties.length)) {
      return { status: "invalid" };
    }
    const keyBlock = payload.subarray(0, parties.length * SLOT_BYTES);
    const context = computeContext(this.clusterId, clientId, recipients, directoryVersion);
    const keyBlockId = computeHash("key-block", context, keyBlock);
    const cacheKey = keyBlockId.toString("latin1");
    let pendingVerdict = this.#verdicts.getValue(cacheKey);
    if (pendingVerdict === undefined) {
      this.missCountsByMember.set(memberIndex, (this.missCountsByMember.get(memberIndex) ?? 0) + 1);
      const partyKeys = parties.map((index) => directory.findKey(index, directoryVersion)?.publicKey);
      pendingVerdict = this.checkKeyBlock(context, keyBlock, keyBlockId, partyKeys);
      this.#verdicts.setValue(cacheKey, pendingVerdict);
      // Neither a missing key nor a local failure is a property of the key block.
      const deleteVerdict = () => this.#verdicts.deleteValue(cacheKey);
      pendingVerdict.then((verdict) => verdict === "key_unavailable" && deleteVerdict(), deleteVerdict);
    }
    const verdict = await pendingVerdict;
    if (typeof verdict === "string") {
      return { status: verdict };
    }
    const plaintext = decryptContent(verdict, payload.subarray(keyBlock.length));
    return plaintext === undefined ? { status: "invalid" } : { status: "valid", plaintext };
  }

  private async checkKeyBlock(
    context: Buffer,
    keyBlock: Buffer,
    keyBlockId: Buffer,
    partyKeys: (Buffer | undefined)[],
  ): Promise<Verdict> {
    if (!partyKeys.every((publicKey) => publicKey !== undefined)) {
      return "invalid"; // The ledger makes such an instruction undeliverable.
    }
    await waitForTurn();
    const checkSeed = (seed: Buffer | undefined) =>
      seed !== undefined && timingSafeEqual(keyBlock, computeKeyBlock(context, seed, partyKeys))
        ? deriveContentKey(context, seed)
        : undefined;
    for (const [slotIndex, publicKey] of partyKeys.entries()) {
      const keyPair = this.keyring?.findKeyPair(publicKey);
      if (keyPair !== undefined) {
        const slot = keyBlock.subarray(slotIndex * SLOT_BYTES, (slotIndex + 1) * SLOT_BYTES);
        return checkSeed(decryptMessage(keyPair, context, slot)) ?? "invalid";
      }
    }
    // A wrong imported seed proves nothing about the key block.
    return checkSeed(this.keyring?.findSeed(keyBlockId)) ?? "key_unavailable";
  }
}
