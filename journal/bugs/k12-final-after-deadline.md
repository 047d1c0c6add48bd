# K12: final after the deadline, by the wall clock

**Found by** a developer's run (a model's), in [instruction expiry](../instruction-expiry.md). An instruction that was sent 1 s into an outage of
8 s, with a deadline of 4 s, became final afterwards, in a block dated at the outage's start.

**Cause.** It was still queued when its deadline passed. It entered the first unit after the outage, because a block may be dated 1 s before an
envelope's acceptance.

**Fix.** An envelope whose deadline has passed by the validator's clock stays queued until its block's time will be after that deadline, so it
expires. The gateway's later envelopes wait behind it. The wait ends without wall clocks too, as that of every envelope does.
A later fix [bounds that wait](deadlines-expire-after-pause.md), and only ordered envelopes now wait behind it.

**What cannot be fixed.** An instruction that is already in a unit when the outage begins can still become final after its deadline. Suppose that
q - 1 honest validators send their shares of its block before the deadline, and the cluster then stops. A faulty validator can add its own share
and give the gateway a receipt, before the deadline, without anyone else seeing it. That position must survive. The honest validators cannot tell
this run from one in which no receipt exists, so they must finalize the instruction in both. The same holds from the moment that its unit may be ordered.

**Tests.** `BlockTimeTest.queuedInstructionWhoseDeadlinePassesInAnOutageExpires` failed without the fix.
`instructionInAUnitWhoseDeadlinePassesInAnOutageExpires` is an expected failure.

**Cost.** An instruction whose deadline passes in the queue waits one or two further rounds, and now expires where it could have become final.
