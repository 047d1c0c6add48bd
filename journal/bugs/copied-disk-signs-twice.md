# K59: two instances that started at once from copies of one disk both signed

**Found by** a review of the documented limits. Both copies had an intact record, so neither made a claim, and peers answered both. They signed the same round, and the member was muted.

**Fix.** In peer version 5, a request that can permit a unit names its process. A peer answers one process of a member at a time, until 5 s after that one's last request. Two sets of q - 1
peers share at least f, so at most one copy is permitted. A process also names its predecessor on its data directory, and takes over that one's lease. Of two copies, only the first can do so.

| Option | Result |
|---|---|
| A lease without the predecessor | Not built. Every restart would wait up to 5 s, also when the quorum needs it |
| A signed, durable claim at every start | Not built. It costs a signature and two syncs, and a liar's replay of an earlier one could send an intact validator into recovery |
| Leases on disk | Not built. A peer that restarts between the two requests counts as a fault instead |
| A reply that refuses, so that one of two copies backs off | Not built. While they divide the peers, neither signs, and [the transport](../second-instance.md) already makes one yield |

**Limits.** With f other validators faulty, all shared peers can be liars; asking q peers instead would prevent a restart while f are down. A copy of a disk that was taken after its process had
signed, or of a running one, is an [old disk](unmarked-rollback-fork.md). Peers of release 0.4.0 answer every process.

**Cost.** 21 bytes per request, and one safety record without a sync. A second restart within 5 s can wait for the rest of them, if the first process wrote nothing durable or reached only some peers.

**Tests.** `SigningPermissionTest.secondCopyOfADiskSignsOnlyAfterThePermissionOfTheFirstHasEnded` and `leaseOfACopyOutlastsItsEpoch` failed without the fix.
The expected failure, `instanceDoesNotSignBesideACopyThatHasJustGotItsPermission`, could not have passed: it sent the other copy's request over the links of a stopped validator. It now sends
the request, with a process, before the stop.
