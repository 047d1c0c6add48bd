# A second instance, and marks on intact disks

**Problem.** A second process with a validator's keys and an empty disk got that honest member muted in 4 of 4 prototype runs, and the member
was never told. Separately, `mark-recovering` on f + 1 intact disks stopped the cluster for ever.

**Second instance.** Recovery repeats after 5 to 8 s until no own unit has appeared, and a validator that has not signed for 2 s asks again.
The first rule caused no muting in 8 prototype runs. A lease was rejected, because a model showed it to be neither exclusive nor live.
The second rule asks when a unit is due, not during the stall, because replies collected during a stall are old when it ends.
On real processes, neither an instance with an empty disk nor two that started together from copies of one disk were muted (one run each).
The cost is 5 to 8 s after a lost disk, and one round trip after a stall. An intact restart is unchanged.

**Telling the muted validator.** Sending the proof before the connection closes misses a validator that is down or has lost its disk. So
every later connection receives it.

**Marks.** Letting marked validators resume once all peers have replied was considered and rejected. An intact disk and a backup that lacks
one unit look alike if only a liar holds that unit, and a fence cannot help, because the rounds cannot pass it without the marked
validators. Only the operator knows which disk is the original. The mark therefore keeps the signing record, `unmark-recovering` restores
it, and the command refuses once a peer has shown a later own unit. A blocked validator names the command in its log after 30 s.
