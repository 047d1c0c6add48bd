# A review of protocol version 5 and of its changed checks

A model wrote this review, as an independent test. It covers the commits from `d81538c2` to `4eda0d62`. It found no safety bug, and six gaps in the tests.

## The checks

| Change | Verdict |
|---|---|
| `checks/`: upgrade, inboxes, credentials, operator tasks | Equal or stricter |
| Planted bugs | Four were adapted with their meaning intact, and six are new. All patches apply; none was run |
| `PaymentChecker` | Stricter: an ambiguous answer needs an entry that an instance has really replayed |
| `CheckedEnvelopeQueue` | Equal for own lists. A forgotten forwarded part is noticed only at a split after 512 further lists, or by `progress_outcomes` |
| `ClientModel` | **Weaker.** It accepts any stale entry of a checked session, so random seeds cannot notice a ledger that rejects good payments |
| `relaysKeepTheFaultFreeBlockRateUnderWithholding` | **Was exempted** by a pin to version 4. Since `af7354c3`, the same case in version 5 is an expected failure |
| `returningInstanceSkipsTheRoundsThatAClaimantMayHaveSigned` | **Its input changed:** the claimant now sends a final claim. A standby of release 0.4.0 sends none, so by reading it still causes the fork, and no test has that case |
| `AcknowledgedParentsTest` | **Pinned to version 4.** Version 5 has its own tests, but none was found for a flood of unknown gateways or a heavy fork variant. The latter case, and the flood to f + 1, pass in version 5 with staging demanded. Four other cases that were tried there fail; by reading, they use version 4's messages or expect unstaged units to be ordered |
| `ClusterScript.startInPreviousVersion` | **Still version 3,** so the scripted activations go from 3 to 5. With version 4 instead, all 86 tests of the three epoch classes and `MaintenanceTest` pass |
| `AlertDurabilityTest`, `CatchUpTest`, `SynchronizerRulesTest` | Equal assertions. They drop new messages to reach their old situation |
| The replaced tests of the memory snapshot and of the copied disk | Their replacements are as strict. The snapshot's remainder is an expected failure |
| Removed marks in `TimedRunTest`, `BusyCreatorTest`, `ForwardingTest`, `LatencyPromiseTest` and TypeScript | Limits and workloads are unchanged. The last two run models, whose validators now report activity |
| `TargetLatencyTest`, new | Its percentiles omit refused instructions, and it does not assert that there are none. Its passing case had none |
| `docs/guarantees.md` | "Staged" is a true addition to an existing limit |

## Attempts to break it

**Checked sessions, on four real validators.** A client used `SessionChannel` to repeat keys.

| Step | Result |
|---|---|
| Version 4, with two validators of 0.4.0, and a nonce that requests the check | The repeat is ordered, by both releases alike |
| That session after the activation and a restart | It stays unchecked |
| A new session | The repeat is stale, and another key is ordered |
| After one wipe and a kill of all, with the wiped validator in every quorum | A repeat, its cancellation and a read ordinal before the session are stale. A new key is ordered |
| `tail` and `export` of 0.4.0 | Equal to the new release's export, with four stale entries |
| `audit verify` of all four | One digest, and no problem |

By reading, the state is the same for executed, downloaded and restored blocks, however entries are divided into runs. Two periods bound it. No real run crossed a period, or had a durable gateway get a stale entry.

**Final claims and leases, by reading only.** No second signature and no permanent stop was found beyond the limits in [the first site's entry](bugs/returning-first-site-forks.md) and
[the copied disk's](bugs/copied-disk-signs-twice.md). Replayed claims, two claimants, a return to 0.4.0 and restarts of peers were considered.

**Attestations, by reading only.** A staged payload counts as checked only after each signature was verified, and under its whole digest. A slot's payload can be replaced while it waits for that check, but the replaced
one can then never be selected. Shedding only omits or defers checks; it sets no verdict.

Not reviewed: the liveness of staging, forwarding, suspension, client failover, and the new `VoteChecker` and `LiarPayloadMonitor`.
