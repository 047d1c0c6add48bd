# A failback below another copy's marker paid a key twice after pruning

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** the fixer (a model), who reread the argument for [sealing a fence](pruned-fence-refuses-keys.md). It was shown on a fake cluster, not on real processes, and was never released.

**Symptom.** Journal A had a pending key. An older copy B recorded its marker and was killed. A resumed, paid the key, and was killed before its own marker was final.
After pruning, B took those entries for its own fence, and paid a retry again.

**Cause.** The seal assumed that no other instance acts on a receipt after the marker. An active instance stops there, but a recovering one only extended its fence.
And if the marker was pruned, A could take it for that of its own interrupted start.

**Fix.**

1. Another journal's marker displaces the rows if a key's tag is still open. They are cancelled, as that journal's fence would have done.
2. Each batch of tagged keys extends the reservation, so an older copy's first marker is below every marker of a newer one, where a pruned entry is unattributed.
3. A later marker seals its fence only if that first marker is final. An independent tester (a model) paid twice with a first version, which also took a marker above an unsealed
   fence for the first.
4. Another journal's marker counts as a foreign entry, which voids the seal. That tester noted that replaying it moves the first marker above the other journal's.
5. The first marker must also be the highest final number. A second independent tester (a model) paid twice when it was ordered after the newer copy had sealed, so that both sealed.

The argument for the seal has thus failed three times, and has no proof.

**Rejected.** Holding the rows until the instance's own marker is final never ends at the limit of gaps. Treating every pruned marker as foreign gives 410 to the pending keys of each
intact journal that is killed during its start.

**What stays open.** An independent tester (a model) of the clients' records showed that a restored journal, killed during its fence, refuses new keys after pruning. A lost key's
tag may be final and its instruction withheld, so a pruned number may be its payment. Sealing once every such tag's number is recorded was not tried. `staleJournalThatWasKilled...` and
`journalThatWasKilledDuringTwoStarts...` are expected to fail.

**Test.** `SqliteGatewayTest.failbackPaysNoRowBelowTheMarkerOfAnInterruptedFence` (fixes 1 and 2) and `fenceAboveALostMarkerIsNotSealed` (fix 3), and the tester's
`finalMarkerAboveAnUnsealedFenceSealsNothing` (fix 3) and `firstMarkerAboveANewerCopysMarkerLeadsToNoSecondPayment` (fix 4). `lateFirstMarkerSealsNoFence` pays twice without fix 5.

**Cost.** A journal whose first start loses its marker, and whose second is killed during its fence, now refuses unknown keys after pruning. A reservation shrinks more slowly.
A journal does not tell an older copy's marker from its lost successor's. So a restored backup also cancels its open keys if that successor had ordered a marker: in an independent
tester's run, 171 of 250 got 404, and their retries paid once.
