# Pauses for an honest peer's backlog stopped a bare quorum

**Found by** seed 63023941. With one of four validators away, no block was certified for 27 s after the faults had ended.

**Cause.** A link had been held for 16 s, and then delivered its backlog. The sender's old staged payloads overflowed its window, and after every third one the recipient read nothing from it for 2 s. Every quorum needed that sender.

**Fix.** A peer is not paused unless q validators are connected without it. A pause could only stop the ordering then.
Exempting old payloads was rejected: a flood's backlog after one pause is old too.

**Left** (by reading). Connected validators that are silent count towards that quorum, and the windows of unstaged units pause a peer in the same way.

**Second fix,** for what was left. `ReadPauses` serves both kinds of window, and counts only a validator with a unit in the last eight rounds. A backlog that overflows a window spans at least twelve.
`StagedPayloadsTest.creatorThatEveryQuorumNeedsIsReadDespiteItsOverflow` fails without that condition. Liars that take part in the rounds until a pause begins can still cause that one pause of 2 s.

**Test.** `SeededRunTest.readsTheBacklogOfStagedPayloadsFromAPeerThatEveryQuorumNeeds`.
