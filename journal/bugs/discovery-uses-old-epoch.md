# Discovery dialed the validators of the process's start

**Found by.** An independent tester (a model) of the durable gateway.

**Symptom.** After all addresses had changed and its database had restarted, a running service never became active again.

**Cause.** A gateway had its own view of the committee, and the context's view changed only through the context's own calls.

**Fix.** Every `EpochFollower` adopts the newest epoch of the shared store.

**Test.** `EpochFollowingTest.idleGatewayLearnsOfAnEpochForItsContext` reads the context's committee.

**Cost.** Gateways that share a context, as in the lab, no longer each fetch a proof.
