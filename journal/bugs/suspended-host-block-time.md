# After a suspend of the hosts, receipts were dated early by its duration

**Found by** a developer (a model), who tested a reviewer's lead. All clocks were correct and all validators connected. In the simulator, two of four hosts were suspended for 20 s.
On real processes, all wall clocks advanced by 20 s and no monotonic clock did, which is what a suspend of all hosts looks like. Five such steps gave 8 receipts that were dated 20 s before their instruction was signed.
In the simulator, a queued instruction also became final 16 s after its deadline.

**Cause.** An envelope's wait ends once all strong parents are newer than a recent own unit. That unit's age came from the monotonic clock, which stands still in a suspend.

**Fix.** Its age is the larger of those by both clocks. An envelope that precedes the unit still waits no longer, so a clock that keeps jumping holds none for ever.
The same steps then gave a worst lag of 52 ms.

**Tests.** In `BlockTimeTest`, `suspendedHostsMisdateNoInstruction`, `suspendedHostsBesideAStoppedValidatorMisdateNoInstruction` and
`queuedInstructionWhoseDeadlinePassesOnASuspendedHostExpires` failed without the fix. `instructionIsOrderedWhileItsValidatorsClockKeepsJumpingAhead` guards the wait's end.

**Cost.** When a clock wrongly jumps ahead, its validator's envelopes of that moment wait up to 950 ms longer.
