# `--log-outcomes` counted two waits in no stage

**Found by:** an independent test.

**How it showed:** A payment that waited 8 s for a quorum after a restart had neither `credit_ms` nor `cluster_ms`, and batched ones had 50 ms in no stage. The manual blames that remainder on the gateway's CPU or disk.

**Cause:** The stages were those of the envelope, which exists only after the session and the batch.

**Fix:** The two stages now divide the whole time from the journal's commit to the receipt. If an earlier process has sent the instruction, all of it is `cluster_ms`.

**Test:** `TimedDeliveryTest` covers the arithmetic, which did not exist before. On real processes, the stages of the restart added up to 9,726 of 9,726 ms, and the median remainder at 50 payments per second was 12.5 ms on a saturated machine.

**Cost:** None.

**Later.** All four cases of that test fail if the envelope's stages are reported unchanged. No test covers an instruction that an earlier process has sent.
