# Review of sealing (model-labelled)

A model that wrote none of the code read the Java and TypeScript sealing, the key directory's clients and the inbox readers, and then tested them with hostile input.
This is no cryptographer's review. Of RFC 9180, only the opening could be retrieved, so conformance rests on its test vector A.1.1, on the two libraries and on the reviewer's memory of the text.

**Verdict.** No input made two parties, or the two implementations, read different results. Three faults outside the construction were repaired.

## Faults

Each test failed before its repair.

| Fault | Effect | Repair | Test |
|---|---|---|---|
| `publish-key` took a key as published if any member had published it | A validator sees a pending publication, and its member publishes that key first. A repetition without `--public-key` then created and published a new key, which no other reader's keyring had, so their watermarks stopped | Only own publications count. A key that only another member has published is ambiguous, and gives an error | `KeyPublisherTest.aCopyOfTheUnpublishedKey…` |
| A shared directory fetch used its first caller's credentials | If that caller was revoked, another reader or gateway of the same context got `REVOKED`, which is final | The others get a further run | `SharedFetchTest` |
| TypeScript passes the ephemeral key as `ekm`, which `@hpke/core` documents for tests only | With a release that ignores it, a reader would report every payment `invalid` while Java reads it, and a sender's payments would be final and unreadable. The locked release is correct | The first encryption of a process is compared with the derived key, and fails on a difference. Pinning was rejected: the parameter is implemented in a transitive dependency | `hpke-library.test.ts` |

## Tried without a find

| Attempt | Method | Result |
|---|---|---|
| Different results in Java and TypeScript | 1,500 payloads from TypeScript's primitives, opened by two parties in each language, on Java 17 and 25. Random, tiny, near-p and copied keys for a third party; small-order and non-canonical encapsulations, two seeds, a free ephemeral key, truncation, bit flips; plaintexts of 0 to 32,000 bytes. The generator was not kept | 506 valid and 994 invalid, all alike |
| Degenerate points, a copied key, a key on the twist | `SealingTest` | The ledger admits no degenerate key, and the others change no other party's result |
| A stale directory beside a replaying reader | `KeyDirectoryClientTest`, which fails if any newer checkpoint suppresses the poll | The retirement is learned |
| A retry after the recipient's removal; sealed rows on PostgreSQL | `SealedInstructionTest`, with an epoch proof on the fake cluster | The paid key keeps its outcome, and a new one is refused |
| Stopping a watermark with a directory version | Reading | A future version, or one that selects no acceptable key, is undeliverable and enters no inbox. Every other selects a published key. Java rejects versions from 2^31, so none is ordered |
| Disclosing an undeliverable or expired instruction as paid | Reading | Those entries have no encryption attribute, and another payload digest |
| Poisoning the verdict cache | Reading | Its key covers cluster, gateway, recipients, version and all slots, and the gateway's ID covers its member. Neither a missing key nor an old directory is cached |
| Nonce reuse | Reading | The hash input is a secret and a counter of fixed length, then the plaintext. Only 96 of the 256 bits are published, so there is no length extension. The bound of 2^-48 holds |
| A forged directory | Reading, and the existing tests | Only a prefix with a signed header's digest is adopted |
| Secrets in text | Reading | `Bytes` prints its length, and key file errors quote no content. The request digest is keyed. A misspelled or empty recipient list is an error over HTTP, on the command line and in TypeScript |

Logs of running processes were not searched for plaintext.

## Limits that remain

- A sender can make a reader fall behind with a new key block per entry: about 500 per second and core for Java with nine parties (calculated), and 230 per second for TypeScript.
  The libraries count these by member, but `nauset reader serve` does not export the count.
- After a key's loss, nobody can prove that a key block is invalid. With one recipient the only other party is the sender, who could report `invalid` and disclose a valid payment later.
- An idle process polls with the credentials of its last sender. If those are revoked, the polls fail, and another gateway of that context can seal for a retired key until the context verifies a newer checkpoint.
  Fixed since: in Java and TypeScript the directory expires 20 s after the last successful poll or receipt, in Java also when a poll's credentials are refused, and only a quorum renews an expired one.
- The first fetch's quorum can consist of liars and of honest validators that do not have the newest checkpoint yet.
- If a removed member's name is given to a new member, the retry of an earlier payment to that name has other recipients, and is a conflict.
  Fixed since: after a conflict, the HTTP gateway looks the key up with each earlier meaning of the names.
