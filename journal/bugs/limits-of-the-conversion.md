# What no conversion of a journal of release 0.3.0 can know

**Found by** a review of the documented limits.

Three wrong answers or refusals remain after a conversion. For each, two histories give the gateway the same journal, the same order and the same requests, and need different results.

## Damage to a pending row, and the refusal of similar keys

Format 2 stores a pending row's key and deadline once, without a checksum. A row that was accepted after the activation, or during an outage, has no tag and no entry in the order.

- **History 1.** The journal is intact, and has key X pending with payload P. The caller looks X up, and then submits a new key Y with P. It needs two payments.
- **History 2.** The caller submitted Y with P, and damage has turned that row's key into X. The caller looks X up, as before any submission, and then retries Y. It needs one payment.

A gateway that pays Y pays twice in history 2, and one that does not refuses a valid key in history 1. This holds for every X and Y, so the only choice is the set of pairs that is refused. All pairs would stop
an application with equal payloads for a week, and no pair would pay twice after one flipped bit. The gateway [refuses the pairs that differ in one bit](flipped-pending-key.md), and names the cause.
The lookup occurs in both histories, so a `GET` cannot confirm X. A `PUT` of X with P can, because that caller then owns the row's entry in both.

A damaged deadline is an intact row of a caller that chose that deadline. A damaged counter that passes the conversion's checks is an intact counter of a journal that has read other receipts, and
once those are pruned, nothing else records which.

Reading a row's tag from the order again would separate the histories only for rows that were signed before the switch, and whose tags are retained. It was not built.

## Another payload for a lost key that was cancelled or has expired

A cancellation of release 0.3.0 has a tag, which depends only on the gateway and the key (`Tags.createTag`), and an expiry has no digest of the payload. So the histories in which the key was first
submitted with P and with Q have the same order, and the journal has lost the row. A retry with P needs the outcome in the first, and 409 in the second.

The gateway gives the outcome. It is true in both, because `cancelled` and `expired` say that the key's payload will never be in the order. A 409 would be false in the first, and a 422 would deny a correct retry a
proven outcome.

**Test.** `UpgradeTest.retryOfAPendingKeyWithTwoFlippedBitsIsPaidOnce` runs history 2, and is expected to fail.
