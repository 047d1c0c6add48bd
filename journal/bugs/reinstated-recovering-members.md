# A change that reinstated members with lost data directories stopped the cluster for good

**Found by.** An independent tester (a model) of reconfiguration, on real processes.

**How it showed.** Two of seven members lost their data, were named absent and returned as observers. One change reinstated them
and removed another member. The epoch ended and no block followed, also after a restart of all.

**Cause.** An observing or muted member signed `ready` with a lost signing record, and had to recover in the next epoch. That
needs q' replies from others, and only four of six could reply.

**Fix.** No validator signs `ready` unconfirmed, so the ordered record proves that the next quorum can vote. To make that
possible, observing and muted members recover in the current epoch. `FollowerCore` runs the same `RecoveryProtocol`, with the same
q replies and passes. It has no DAG, so a reply also counts once the certified height has reached its round, which a liar cannot
invent either. Peers answer a muted member's recovery request.

Two related gaps were closed. A follower's record now moves into each epoch, so an old fence is no longer compared with a later
epoch's heights. A voting validator is not ready until its first pass has shown whether its record is stale.

**Rejected.** Counting unconfirmed signers in the `ready` record needs a new record format, and would refuse such a change where
this design completes it.

**Test.** `EpochBoundaryTest`: the two tests of observers that lost their disks,
`observerIsNotReadyUntilAQuorumHasAnsweredItsRecovery` and `mutedMemberThatLostItsDiskVotesBesideAnAbsentMember`. All four failed
without the fix. The reproduction passes in both variants.

**Cost.** A change waits for an observer's recovery, 5 to 8 s from its start. Validators of the previous release do not answer a
muted member, so one that has restarted or lost its disk blocks a change until q are upgraded; the status names it. An observer of the
previous release still signs unconfirmed.
