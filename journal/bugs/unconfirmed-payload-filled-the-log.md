# An unconfirmed payload filled the log

**Found by** an independent test. One liar of four, sending 1.5 MB/s to each peer, wrote 52 MB/s of units that were never ordered into every honest log.

**Cause.** The liar let one validator see a quorum of holders, so that this one confirmed the payload and no other did. Every unit with a payload that a validator has confirmed passed its sender's
window, until a quorum's confirmation was used. That never happened, so 96 rounds of headers each logged the whole payload.

**Fix.** Each confirmation lets one unit pass. Confirmations are paced, so the log is too.

**Test.** `StagedPayloadsTest.unconfirmedPayloadLetsOnlyOneUnitPassAFullWindow`: 3 units, against 12 of 12 before.
