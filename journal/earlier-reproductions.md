# The reproductions of earlier releases' bugs, on release 0.4.0

Each of 125 scripts shows one bug of release 0.2.0 or 0.3.0 on separate processes. A model that had written none of the code ran them at `bffe4112` (`client-exports-old-guava` at `55cf5e78`), three to eight at a time
on up to thirteen cores that other work shared. 123 pass and two no longer apply. None needed anything that the machine refused. The same model wrote and judged the adapted copies; another has [reviewed them](#review).
Of the scripts' variants, one was run: `standby-takeover-livelock` with a slower link, which [showed a bug](bugs/slow-journal-never-active.md) that reading had suggested.

## Changes to all set-ups

| Change | Reason |
|---|---|
| Epoch numbers are one lower | A new cluster stays in epoch 0 |
| The lying validator and the raw gRPC client use the classes and encodings of protocol version 4 | They no longer compiled, or their envelopes would be skipped |
| Most JVMs use the AOT cache, and more of them only the first compiler | CPU time |

## Passed with no other change

| Group | Scripts |
|---|---|
| `clients` | `discover-long-scan`, `enrol-revoked-client`, `gap-filler-refused`, `known-k5-one-position`, `listener-checked-exception`, `pruned-at-minority`, `resumed-final-revoked`, `stale-start-gap`, `stale-start-home-down`, `submit-expired-range`, `submit-input-limits`, `submit-signal-truncated-line`, `typescript-cursor-gap`, `typescript-false-timeout`, `typescript-repeat-after-revocation`, `underscore-host-closes-gateways` |
| `core` | `moved-validator-stall`, `second-instance-takeover`, `unmarked-rollback-fork` |
| `current` | `certificate-renewal`, `client-exports-old-guava`, `collation-change`, `collector-option`, `enrol-fails-after-granting-access`, `former-active-exits`, `isolated-gateway-stays-active`, `journal-password-logged`, `reader-range-occupies-archive`, `reader-silent-archive-pruned` |
| `epochs` | `epoch-key-permissions`, `idle-gateway-misses-epochs`, `lost-epoch-keys`, `lowered-registry-limit`, `raised-payload-limit-http`, `raised-payload-limit-submit`, `reinstated-recovering-members`, `removed-gateway-after-key-change`, `removed-while-down` |
| `gateway` | `cut-off-instance-ready`, `discovery-failure-hang`, `discovery-uses-old-epoch`, `gap-discovery-timeout`, `in-flight-limit-overshoot`, `password-file-multiple-hosts`, `pruned-pending-receipt`, `raised-payload-limit`, `rejected-key-no-exit`, `restore-under-running-service`, `revoked-before-enrolment-hang`, `standby-takeover-livelock`, `synchronous-commit-pinned`, `takeover-without-track-activities`, `transfer-coding-ordered` |
| `known` | `compare-beside-retention`, `k13-late-dealer`, `k16-permanent-stop`, `k19-permanent-gap`, `k2-cancelled-key-pays`, `k2-rollback-in-place`, `k3-equal-payload`, `k5-restart-one-position`, `maintenance-old-signature`, `maintenance-partial-partition`, `mark-missing-directory`, `orphan-retention-after-outage`, `read-errors-above-limit`, `unmark-after-kill` |
| `liars` | `faked-slow-link-stops-ordering`, `padded-responses-stall-gateway`, `pending-unit-blocks-backlog-fetch`, `slow-validator-block-time`, `unknown-fields-exhaust-validator-heap` |
| `readers` | `export-end-after-crash`, `export-end-from-retired-validators`, `export-member-name-reused`, `false-pruned-while-streaming`, `member-clients-stale`, `partition-reported-as-idle`, `receipt-kind-not-canonical`, `settle-overlapping-runs`, `status-active-without-signing`, `underscore-address-change`, `underscore-host-stops-clients` |
| `record` | `dead-connections-not-replaced`, `overload-refused-late` |
| `stalls` | `full-disk-epoch-proof`, `removed-member-gets-no-snapshot` |
| `storage` | `archive-bad-first-sector`, `archive-lock-leak`, `audit-beside-retention`, `backfill-fills-disk`, `export-after-retention`, `gateway-false-pruned`, `reader-false-pruned`, `restore-creates-marker`, `retention-stale-check`, `snapshot-bad-sector`, `unmount-writes-mount-point` |
| `upgrade` | `ceremony-interrupted-store`, `malformed-request-fills-log`, `member-reads-foreign-receipt`, `old-archive-audit-misses-start` |

## Passed as adapted copies

| Script | The copy |
|---|---|
| `current/journal-bit-flip` | Flips the same bits in the tables of journal format 3 |
| `current/upgraded-cluster-fence-unsealed` | There is no fence. On a cluster upgraded from 0.3.0, it kills a start whose `open_session` is final but unread, requires that receipt to be pruned, and then expects no 422 |
| `epochs/stale-end-position` | Begins with a refresh, so that the reader has an epoch file |
| `gateway/deadline-without-version-2` | No validator votes in version 1. In version 3, the `PUT` must get 503 and leave no row; after the activation it must become final |
| `gateway/dump-restore-undetected` | Logs another column |
| `gateway/sqlite-backup-never-ends` | Runs the documented `VACUUM INTO`, and also checks its exit code |
| `known/compare-misses-empty-blocks` | Rolls the key directory back too, [as before](bugs/compare-misses-empty-blocks.md) |
| `known/k7-archive-in-mount-point` | Waits 20 s and requires an empty mount point, [as before](bugs/k7-archive-in-mount-point.md) |
| `known/k9-damage-passes-for-torn-tail` | Reverts the sync point only if no fsync followed it, and requires the warning, [as before](bugs/k9-damage-passes-for-torn-tail.md) |
| `stalls/newcomer-holds-last-block` | Requires 503 from the retired validators, and stops them nevertheless, [as before](bugs/newcomer-holds-last-block.md) |
| `storage/added-files-below-first-height` | Passes `--new-volume` |
| `storage/audit-ignores-duplicate-height` | Passes `--new-volume`, and uses the offsets of a version 4 header |
| `upgrade/ceremony-empty-key-file` | Injects the fault into the temporary file, and requires it to occur |
| `upgrade/revoked-key-reads-epochs` | A revoked gateway [keeps the proofs](bugs/revoked-key-reads-epochs.md). It must be refused six other calls, and a revoked reader the proofs |

## Passed when rerun

| Script | The first run |
|---|---|
| `core/stale-download-target` | The validator did not reach the download. In the rerun, three of four attempts lost the block |
| `current/egress-proxy` | The TypeScript client was not built |
| `known/k8-incomplete-copy` | Its load started after the heights that it needs |
| `liars/large-block-replies` | A p99 of 26.8 s; 262 ms as the only script on seven cores |
| `record/new-gateway-frozen-validators` | 30 of 1,023 instructions took over 3 s, and members with a running validator up to 3.6 s. On thirteen cores, at `cbc3820c`, none took over 1.8 s |
| `stalls/lagging-validators-wait` | A port was in use |
| `storage/segment-bad-first-sector` | `tail` printed nothing within 30 s, and left no log. Two reruns passed, so a lack of CPU is likely but not shown |

## No longer applicable

| Script | Why |
|---|---|
| `epochs/reset-block-time-order` | `--reset-block-time` was removed in 0.3.0. The script passes without that option |
| `upgrade/released-segment-left-behind` | It starts this release on the data of 0.1.0, which must now pass through 0.3.0; the upgrade check requires that refusal. `StoredArchiveTest.deletesAReleasedSegmentOnlyAfterItsConversion` still covers the conversion |

## A second pass

`cbc3820c` has the release's later changes to the transport of units. All of `core` and `stalls`, `dead-connections-not-replaced`, and all of `liars` but `unknown-fields-exhaust-validator-heap` were run again on it, and passed.
`large-block-replies` first had a p99 of 3.6 s beside two other clusters and CI, and then 245 ms as the only script on six cores.

## One gateway key for three programs

The TypeScript `Gateway` with saved records, `nauset submit` and an HTTP gateway on SQLite used one key in 31 phases, alone or two at once. Each phase ended with a signal while up to two of four
validators were frozen. Slow record writes left gaps, the journal returned to random backups or was deleted, and the shares were refreshed once. Nothing was pruned. Every answer agreed with the order, and no payload was in it twice:

| Program | Answers |
|---|---|
| TypeScript | 1,416 final, 138 expired, 130 conflicts |
| `submit` | 3,687 receipts, and 149 lines reported as never final |
| HTTP | 1,591 final, 9 cancelled |

## Review

A second model compared the 14 adapted copies with their originals, by reading only. It ran none against a release that has the bug. The verdicts are model-labelled.

| Script | Verdict |
|---|---|
| `revoked-key-reads-epochs` | **Weaker.** It still shows the reader's bug, but requires `OK` for a revoked gateway, where the original requires `REVOKED`. That half was decided against, not fixed |
| `upgraded-cluster-fence-unsealed`, `deadline-without-version-2` | **Cannot show the original bug**, because the fence and voting in version 1 are gone. Each tests the same symptom in the nearest remaining case, with assertions that are at least as strict |
| `sqlite-backup-never-ends` | **Cannot show the original bug**, which was the manual's `.backup`. It runs the command that the manual now gives. Unlike the [earlier copy](bugs/sqlite-backup-never-ends.md), it does not restore the backup |
| `ceremony-empty-key-file` | As strict for a write through a temporary file. A direct write, the original bug, would end in a set-up error, not in a pass |
| `newcomer-holds-last-block` | As strict. The original's wrong 200 would end in a set-up error, and the stall is still tested |
| `k7-archive-in-mount-point`, `k9-damage-passes-for-torn-tail` | As strict. The original code would write into the mount point, or have its sync point reverted |
| `journal-bit-flip`, `audit-ignores-duplicate-height` | As strict; the new offsets match the encoders. Like its original, the second passes on any failure of the audit, and its control was not run |
| `stale-end-position`, `dump-restore-undetected`, `compare-misses-empty-blocks`, `added-files-below-first-height` | As strict. Only the set-up or the logging differs |

Both reasons under "No longer applicable" hold. A proposal with a reset is refused, which two tests require. The upgrade check requires the refused start, and the named
test asserts the segment's deletion and the audit, though without a real SIGTERM during the copy.
