# Leads in epochs and storage

**Found by** testers (models), by reading. The last three rows were judged by reading only.

| Lead | Result |
|---|---|
| A missed raise of `max_unit_bytes` drops links | [Fixed](moved-validator-stall.md) |
| The roster's timestamp is ahead | [Its own entry](roster-timestamp-ahead.md) |
| `blocking_members` is empty | [Its own entry](blocking-member-not-named.md) |
| A validator that decided past the last block refuses the snapshot | Fixed: `EpochBoundaryTest.validatorThatDecidedBeyondTheLastBlockInstallsItsSnapshot` |
| A peer with a full disk switches off fetching | Its status stops rising, which [now ends the limit after 3 s](stalled-fetch.md) |
| `/maintenancez` omits unreadable blocks | [Its own entry](maintenance-unreadable-blocks.md) |
| "Converted" is logged wrongly | [Fixed](conversion-message.md) |
| Release 0.1.0 rejects receipts of member indexes above 255 | True of receipts in JSON. It is an explicit error in released code, and `docs/reconfiguration.md` states it |
| Forgers are forgotten at a restart | True. Until it forges again, a forger signs like any undetected liar, which `/maintenancez` cannot exclude either |
| Readers skip an absent member that has the only archive | True, and unchanged: they report `PRUNED` until a refresh reinstates it. Absent members count among the f, so one of the f + 1 archives that the guide asks for remains |
