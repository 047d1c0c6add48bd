# Units of nonces kept staged and forwarded envelopes out of units

**Found by** an [independent tester](../credit-and-pipelining-trial.md) (a model), by reading. It was reproduced only in simulation.

**Symptom.** While a validator got a `ProveFreshness` call in every round, its pipelined payload and the envelopes that peers had forwarded entered no unit, until a further envelope arrived.
Their gateways and senders then had to time out, and would avoid an honest validator.

**Cause.** A unit of nonces holds no envelope, so `NonceQueue` takes only one unit in four while envelopes wait. It asked only the own queue, which a staged payload has left and a forwarded envelope never enters.

**Fix.** `takeNonceRoot` is told whether other envelopes wait.

**Tests.** The two `NonceOrderingTest.continuousNoncesDoNotExclude…` cases failed without the fix.
