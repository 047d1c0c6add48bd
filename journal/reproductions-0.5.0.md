# The reproductions of earlier releases' bugs, on release 0.5.0

Each of 193 scripts shows one bug of release 0.2.0, 0.3.0 or 0.4.0 (the groups `open/`) on separate processes. A model that had written none of the code ran them all, several at a time, on eight cores that other work sometimes shared.
**190 pass, two fail, and one no longer applies.** Of those that pass, 19 are adapted copies, and two passed only when rerun. Nothing that they need was refused.

| Commit | Scripts |
|---|---|
| `b6a7faf4` | 175: all but the next row's |
| `149c21ab` | The 18 of `open/core`, `open/limits`, `liars` and `record`, which judge latencies, and most variants |
| `2ee09566` | Again the 20 on 0.4.0's lost data and wrong answers, and those that had failed, except `typescript-avoids-idle-validators` and `released-segment-left-behind`. † marks a pass there |

So most scripts ran only before the release's last fixes, which changed recovery claims, staging, imports and the gateway's journal. Three more changes of code followed `2ee09566`.

## Still failing

| Script | Result |
|---|---|
| `open/limits/slow-validator-pauses-quorum` | A pause of 30 to 35 s, where it allows 3 s |
| `upgrade/revoked-key-reads-epochs` | A revoked gateway [keeps the proofs](bugs/revoked-key-reads-epochs.md). A revoked reader gets `REVOKED` |
| `upgrade/released-segment-left-behind` | Its set-up fails: this release does not become ready on the data of 0.1.0. It [has not applied since 0.4.0](earlier-reproductions.md#no-longer-applicable), and has no adapted copy |

The first two are named in the [known issues](../docs/known-issues.md). In the first, one of seven validators gets 4 ms of a core per 100 ms at 6,000 instructions/s, and two others freeze a minute later:

| Build | Conditions | Longest pause | Last pause above 3 s ends after | Highest latency |
|---|---|---|---|---|
| `149c21ab` | Beside two other scripts | 35 s | 50 s | 56 s |
| `149c21ab` | Beside the end of CI | 30 s | 31 s | 42 s |
| `2ee09566` | Alone | 32 s | 53 s | 59 s |
| Release 0.4.0 | Alone | 17 s | 32 s | 42 s |

**The longest pause is thus about twice that of 0.4.0,** in three runs against one. The known issues had said 1 to 4 s, but in the [earlier run of seven](suspended-rounds.md) the validator had never lagged.
In the third run's log it could not follow by blocks either, and advanced by snapshots. At the freeze it was 35 blocks behind, took 18 s for 29 of them, and lost connections to running peers meanwhile.
The second pause of that run is unexplained. No fix was tried, for lack of time.

## Passed when rerun

| Script | The first run |
|---|---|
| `open/clients/typescript-avoids-idle-validators` | With the cores 89% busy, one of six trials refused 736 of 4,584 payments. It passed its one rerun, as the only script and at `149c21ab`, where that client is unchanged. A lack of CPU is likely but not shown |
| `core/stale-download-target`† | The validator did not reach the download, as for 0.4.0. Both later runs passed |

## Changes to all set-ups

| Change | Reason |
|---|---|
| Epoch numbers are one lower | A new cluster stays in epoch 0 |
| The lying validator and the raw gRPC client use the current classes and encodings | They no longer compiled, or their envelopes would be skipped |
| The line end of a generated token is stripped | The changelog requires it |
| Most JVMs use the AOT cache, except in `open/limits` | CPU time |

## Passed as adapted copies

The model that ran the scripts wrote the copies. Another compared them with their originals, by reading only; its verdicts are model-labelled. None was run against a release that has the bug.

| Script | Why the original fails | The copy | Verdict |
|---|---|---|---|
| `open/receiving/stale-recipient-name`†, `open/record/submit-pays-former-name-holder`†, `readers/export-member-name-reused`† | A name can no longer pass to another member | Release 0.4.0 creates the cluster, and proposes and approves the change. The checks are unchanged | As strict, but only in protocol version 4 |
| `gateway/revoked-before-enrolment-hang`† | It waits for `/readyz`, which now fails with a revoked key | Requires an exit, or that a `PUT` is answered `revoked` | As strict |
| `known/orphan-retention-after-outage`† | The retry gets the [documented 422](../docs/durable-gateway.md), because a start read an outcome whose block time is older than the key retention | Accepts 422 if a `GET` gives `final`. Requires one position, the same in both answers and in the order | As strict on a second payment. **Weaker on availability:** 0.4.0 answered that retry with 200 |

The [copies for 0.4.0](earlier-reproductions.md#passed-as-adapted-copies) had not been kept, so these were written again from their descriptions:

| Script | The copy | Verdict |
|---|---|---|
| `release-0.3.0/journal-bit-flip` | Flips the same bits in journal format 4 | As strict |
| `release-0.3.0/upgraded-cluster-fence-unsealed` | After an upgrade from 0.3.0 to version 5, kills a start whose `open_session` is final but unread, requires its pruning, and expects no 422 | **Cannot show the original bug** |
| `gateway/deadline-without-version-2` | In version 3, the `PUT` must be refused and leave no key; after the activation it must become final | **Cannot show the original bug** |
| `gateway/sqlite-backup-never-ends` | Runs `VACUUM INTO`, and checks its exit code and the backup's integrity | As strict. It does not restore the backup |
| `gateway/dump-restore-undetected` | Logs another column | As strict |
| `epochs/stale-end-position` | Begins with a refresh | As strict |
| `epochs/reset-block-time-order` | Requires that the removed option is refused, and then runs without it | As strict |
| `known/compare-misses-empty-blocks` | Rolls the key directory back too | As strict |
| `known/k7-archive-in-mount-point` | Waits 20 s, and requires an empty mount point | As strict |
| `known/k9-damage-passes-for-torn-tail`† | Reverts the sync point only if no fsync followed it, and requires the warning. Its first run failed in the set-up, before the first block, so it now waits for height 3 | As strict |
| `stalls/newcomer-holds-last-block` | Requires 503 from the retired validators, and stops them nevertheless | As strict |
| `storage/added-files-below-first-height`†, `storage/audit-ignores-duplicate-height`† | Pass `--new-volume`, which their first runs lacked by a mistake in the copies. The second uses the current header offsets. In it, the audit accepts the copy with the forged record, and the valid receipt is served, which the original also counts as a pass | As strict |
| `upgrade/ceremony-empty-key-file` | Injects the fault into the temporary file, and requires it to occur | As strict |

## Passed with no other change

| Group | Scripts |
|---|---|
| `clients` | `discover-long-scan`, `enrol-revoked-client`, `gap-filler-refused`, `known-k5-one-position`, `listener-checked-exception`, `pruned-at-minority`, `resumed-final-revoked`, `stale-start-gap`, `stale-start-home-down`, `submit-expired-range`, `submit-input-limits`, `submit-signal-truncated-line`, `typescript-cursor-gap`, `typescript-false-timeout`, `typescript-repeat-after-revocation`, `underscore-host-closes-gateways` |
| `core` | `moved-validator-stall`, `second-instance-takeover`, `unmarked-rollback-fork` |
| `epochs` | `epoch-key-permissions`, `idle-gateway-misses-epochs`, `lost-epoch-keys`, `lowered-registry-limit`, `raised-payload-limit-http`, `raised-payload-limit-submit`, `reinstated-recovering-members`, `removed-gateway-after-key-change`, `removed-while-down` |
| `gateway` | `cut-off-instance-ready`, `discovery-failure-hang`, `discovery-uses-old-epoch`, `gap-discovery-timeout`, `in-flight-limit-overshoot`, `password-file-multiple-hosts`, `pruned-pending-receipt`, `raised-payload-limit`, `rejected-key-no-exit`, `restore-under-running-service`, `standby-takeover-livelock`, `synchronous-commit-pinned`, `takeover-without-track-activities`, `transfer-coding-ordered` |
| `known` | `compare-beside-retention`, `k13-late-dealer`, `k16-permanent-stop`, `k19-permanent-gap`, `k2-cancelled-key-pays`, `k2-rollback-in-place`, `k3-equal-payload`, `k5-restart-one-position`, `k8-incomplete-copy`, `maintenance-old-signature`, `maintenance-partial-partition`, `mark-missing-directory`, `read-errors-above-limit`, `unmark-after-kill` |
| `liars` | `faked-slow-link-stops-ordering`, `large-block-replies`, `padded-responses-stall-gateway`, `pending-unit-blocks-backlog-fetch`, `slow-validator-block-time`, `unknown-fields-exhaust-validator-heap` |
| `open/clients` | `pause-refuses-ordered-submit`, `resume-without-epoch-file`, `shared-key-stale-epoch`†, `typescript-slow-reconnect` |
| `open/core` | `deadline-envelopes-block-credit`, `deadlines-expire-after-pause`, `forwarded-frames-exhaust-heap`, `reconnecting-gateway-blocks-credit`, `stale-revocation-marks-forgers`† |
| `open/gateway` | `bodies-exhaust-heap`, `conversion-exhausts-heap`, `damaged-index-stops-start`, `future-certificate-served`, `idle-gateway-refuses-keys`, `intact-old-journal-refuses-keys`, `invalid-query-gets-500`, `key-outlives-retention`†, `repair-abandons-pending-keys`†, `repair-drops-reused-key`†, `stale-limit-cancels-payment`†, `token-file-limit` |
| `open/limits` | `busy-host-freezes-validator`, `restart-on-full-disk-exits`, `stopped-validator-exhausts-gateway-heap` |
| `open/operator` | `bucket-ignored-beside-archive`†, `bucket-prevents-downgrade`, `empty-listing-page-truncates-export`†, `first-archive-file-never-uploaded`†, `maintenance-counts-lost-bucket`†, `one-unreadable-object-blocks-bucket`, `queued-lookup-false-pruned`†, `scrub-skips-objects`†, `unreadable-object-never-rebuilt` |
| `open/receiving` | `absent-holder-false-pruned`†, `bank-stops-after-refusal`, `frozen-source-hides-watermark`, `large-payment-stops-connector`, `resumed-sealed-payment-undelivered`†, `stale-poll-renews-keys`, `tail-ignores-installed-key`, `tail-watermarks-starve` |
| `open/record` | `absent-archive-false-pruned`†, `archive-outage-refuses-keys`, `inbox-reader-false-idle`† |
| `open/reports` | `helm_hsm_key`, `hsm_hung_call`, `kafka_offset_partition`†, `observer_lag`, `reader_cursor_ahead`†, `s3_stalled_upload`, `s3_write_once` |
| `open/standby` | `appended-token-locks-out-callers`, `demote-after-reconfiguration`, `idle-observer-reader-unavailable`, `lost-key-directory-keeps-wrapping-key`, `promotion-beside-failed-hsm`, `promotion-forks-behind-congested-uplink`, `promotionz-with-running-first-site`, `quorum-margin-positive-in-pause`, `ready-behind-congested-uplink`, `removed-token-still-pays`, `replaced-key-stays-outside-hsm`, `revoked-reader-reads-restored-archive`, `toml-error-logs-secret` |
| `readers` | `export-end-after-crash`, `export-end-from-retired-validators`, `false-pruned-while-streaming`, `member-clients-stale`, `partition-reported-as-idle`, `receipt-kind-not-canonical`, `settle-overlapping-runs`, `status-active-without-signing`, `underscore-address-change`, `underscore-host-stops-clients` |
| `record` | `dead-connections-not-replaced`, `new-gateway-frozen-validators`, `overload-refused-late` |
| `release-0.3.0` | `certificate-renewal`, `client-exports-old-guava`, `collation-change`, `collector-option`, `egress-proxy`, `enrol-fails-after-granting-access`, `former-active-exits`, `isolated-gateway-stays-active`, `journal-password-logged`, `reader-range-occupies-archive`, `reader-silent-archive-pruned` |
| `stalls` | `full-disk-epoch-proof`, `lagging-validators-wait`, `removed-member-gets-no-snapshot` |
| `storage` | `archive-bad-first-sector`, `archive-lock-leak`, `audit-beside-retention`, `backfill-fills-disk`, `export-after-retention`, `gateway-false-pruned`, `reader-false-pruned`, `restore-creates-marker`, `retention-stale-check`, `segment-bad-first-sector`, `snapshot-bad-sector`, `unmount-writes-mount-point` |
| `upgrade` | `ceremony-interrupted-store`, `malformed-request-fills-log`, `member-reads-foreign-receipt`, `old-archive-audit-misses-start` |

## Variants

33 passed at their first run, many of them beside CI:

| Group | Scripts |
|---|---|
| `clients` | `submit-expired-range BULK=1` |
| `epochs` | `reinstated-recovering-members VARIANT=absent`, `stale-end-position VARIANT=address` |
| `gateway` | `cut-off-instance-ready TRIGGER=idle`, `cut-off-instance-ready TRIGGER=write`, `discovery-failure-hang TRIGGER=database`, `discovery-failure-hang TRIGGER=restart`, `dump-restore-undetected TRIGGER=basebackup`, `restore-under-running-service OTHER_OID=1`, `restore-under-running-service RESTORE_SECONDS=0` |
| `known` | `k16-permanent-stop TRIGGER=flip`, `k16-permanent-stop TRIGGER=mark`, `k16-permanent-stop TRIGGER=stale_tail`, `k19-permanent-gap CHECK=metric`, `k5-restart-one-position PAUSE=0`, `maintenance-old-signature TRIGGER=restart`, `maintenance-partial-partition CUT_PEERS=2` |
| `open/clients` | `resume-without-epoch-file VARIANT=large`, `resume-without-epoch-file VARIANT=sealed` |
| `open/core` | `stale-revocation-marks-forgers VARIANT=diverge`†, `stale-revocation-marks-forgers VARIANT=forge`† |
| `open/gateway` | `damaged-index-stops-start RUNNING=1`, `key-outlives-retention EMPTY_JOURNAL=1` |
| `open/operator` | `empty-listing-page-truncates-export FRAMING=empty`, `empty-listing-page-truncates-export FRAMING=length`, `maintenance-counts-lost-bucket ARCHIVE=directory`, `scrub-skips-objects VARIANT=backup` |
| `open/receiving` | `frozen-source-hides-watermark VARIANT=liar`, `stale-recipient-name VARIANT=removed` |
| `open/record` | `submit-pays-former-name-holder VARIANT=http` |
| `readers` | `export-end-after-crash KEEP_LINKS=1` |
| `release-0.3.0` | `former-active-exits FAULT=terminate`, `reader-range-occupies-archive ARCHIVE_COUNT=1` |

Two more passed after a change that nobody has reviewed:

| Variant | The first run | The change |
|---|---|---|
| `open/reports/s3_stalled_upload PLAIN_HTTP=1` | The stalled file had over 16 MiB, so it was repeated in parts, which the script's proxy answered with 501 | The proxy forwards `POST` and `DELETE`. It passed with a file of 8 MB, and with more load with one of 72 MB† |
| `storage/restore-creates-marker VARIANT=empty`† | `mark-recovering` refuses a missing directory | That refusal is allowed, [as before](bugs/restore-creates-marker.md) |

## Not run

- The controls, and the load programs and checkers beside the scripts.
- `stale-download-target PAUSE=0`, `typescript-avoids-idle-validators CLIENT=java`, `promotion-forks-behind-congested-uplink OMIT=promotion`, `upgraded-cluster-fence-unsealed WITHOUT_OLD_SESSION=1`, and other values of the scripts' parameters.
- Repetitions. About a dozen scripts need a race or a loaded machine, so their one pass proves no fix.
