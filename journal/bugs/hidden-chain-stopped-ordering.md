# A hidden chain of units stopped the ordering

**Found by** an independent test. One liar of four stopped the cluster, which did not resume after the liar was killed.

**Causes.**

1. The liar staged one payload in nine slots, and sent one pending unit's header with all nine keys. That unit's certification closed every slot, so the holders dropped the payload and freed the liar's window, while eight
   confirmations stayed valid. It collected 56, and sent a chain of 56 full units to one validator, which linked it.
2. The chain lay below the liar's newest unit. A request's holdings state only each creator's newest round, so the server took the chain for held, and sent one named parent per request, newest first. The requester's pending units
   hold 4 to 16 full ones, so each descent admitted at most that many, and in the test none. Release 0.4.0 has this cause too.

**Fix.** A unit closes one slot, whose confirmation it then has used. If a request's anchor is itself below its creator's newest unit, `HiddenAncestors` adds its uncertified ancestors that the requester has not linked, oldest first.
The server remembers where the previous reply ended, because the holdings cannot show that either. No message changes, so requesters of 0.4.0 gain too.

**Rejected.** Lower holdings with an exact mask: a validator that has downloaded blocks lacks ordered units in its graph, and their copies could fill every reply.

**Tests.** `StagedPayloadsTest.unitReleasesOnlyOneOfTheSlotsWithItsPayload`, and `HiddenChainTest`. Without the fix, only its case of protocol version 4 fails.
