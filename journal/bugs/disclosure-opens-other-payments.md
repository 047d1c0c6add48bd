# Disclosing one sealed payment opened up to an hour of others

**Found by** [the design](../sealing.md#limits-that-remain), and listed as a limit until an independent review asked for a fix. This entry also covers the sender that slowed an inbox with a new key block per entry.

**Symptom.** An arbiter who got one disclosure could read all of that gateway's payments to those recipients for up to an hour.

**Cause.** A disclosure is the seed of a key block, and a gateway reused its key blocks.

**Options.**

| Option | Result |
|---|---|
| Derive a key per payment from the seed, commit to it in the payload, and disclose only that key | Not built. It would cost a few hashes, but the arbiter could no longer check the key block. A sender could seal a payment that every party reads as `invalid`, and then prove it "valid". An imported disclosure would make one party read what the others cannot. Readers of 0.4.0 would report every such payment as `invalid`, so it also needs a protocol version |
| The same, with a Merkle root of the keys in the key block | Not built, for the same reason: only the seed shows that the root is right |
| A verifiable key per payment, from a VRF | Not built: a public-key operation per payment too, and proofs that the slots agree |
| A zero-knowledge proof of the whole opening, as the disclosure | Not built. It would cost payments nothing and cover old entries, but needs a proof system for X25519, HKDF and AES |
| A key block per payment | Chosen. The format, the disclosure and its proof stay as they are, so every release opens every entry |

**Fix.** Java and TypeScript seal each payment under a new seed. `shares_key_blocks` and `sharesKeyBlocks` keep the earlier design, because one inbox at 40,000 payments per second would otherwise need about 20 cores (calculated).

TypeScript's HPKE library took 7 ms per key block, too slow for a member's 625 per second of the standard load. The client now composes RFC 9180 from Node's synchronous primitives, one key block per iteration of the event loop.
The RFC's vector, the wire vectors and 100 comparisons with the library check it. Importing the private keys as PKCS #8 took 603 µs each, against 70 µs as JWK.

**Cost.** CPU time in µs per payment of 300 bytes. TypeScript's is from three alternating runs on a heavily loaded machine; Java's code for a key block is unchanged, and its figures are [the manual's](../../docs/performance.md#sealing).

| | Seal, 2 parties | Open, 2 parties | Seal, 9 parties | Open, 9 parties |
|---|---|---|---|---|
| Java, shared | 1.3 to 1.8 | 1.1 to 1.3 | 1.7 to 2.2 | 1.9 to 2.5 |
| Java, per payment | 340 to 390 | 470 to 500 | 1,670 to 1,720 | 1,750 to 2,040 |
| TypeScript, per payment, with the library | 5,900 to 7,300 | 8,000 to 10,400 | 20,100 to 21,100 | 21,700 to 27,700 |
| TypeScript, per payment | 630 to 870 | 790 to 1,000 | 2,090 to 2,240 | 2,360 to 2,630 |

One Java thread, and so one `nauset submit`, seals at most about 2,700 payments per second, and the standard load needs 0.5 cores per member (both calculated). `t17-sealed.json` was not run again. A TypeScript reader of
0.4.0 must be upgraded before its senders if its inbox gets more than 100 payments per second. After a key's loss, each entry needs its own disclosure.

A hostile sender's entry now costs a reader at most about four times an ordinary one, by naming eight recipients, where it cost over a thousand times. It can still fill an inbox faster than one TypeScript reader opens it.

**Second attempt.** An independent test found that TypeScript took its turn before it waited for the first confirmation. A whole burst then resumed in one iteration, blocked the event loop for 49 s, and sealed
40,000 payments for a key that was retired meanwhile. Every wait is now followed by a new turn and all checks. "seals one payment per iteration of the event loop" in `gateway-sealing.test.ts` failed without that.

**What stays.** Entries that were sealed with a shared key block cannot be sealed again, so their disclosures open the others.

**Test.** `DisclosureTest.anImportOpensOnlyThatEntry`, which had asserted the leak, and `entriesWithASharedKeyBlockOpenWithTheKeyOrOneImport`; "a disclosed seed opens no other payload" in `sealing.test.ts`.

**Earlier entries cannot be fixed.** Their ciphertexts are final and share one key, and an arbiter verifies a disclosure with that key. Only a zero-knowledge proof of the decryption could withhold it. So they are among the limits.

**Later.** That proof would be a fix, so a [review](../review-limits-0.5.0.md) returned them to the known issues. `DisclosureTest.disclosureOpensNoOtherEntryWithTheSameKeyBlock` is expected to fail.
