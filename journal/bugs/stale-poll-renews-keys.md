# A cut-off sender kept sealing for a retired key

**Found by** an independent test. [A review](../review-sealing.md) had found the second case.

**Symptom.** A gateway that reached only its own cut-off validator sealed for a stolen key, 60 s after its retirement. A new sender did so too if its first quorum consisted of liars and lagging validators.

**Cause.** Every valid reply to a poll granted 20 s more, even with an old checkpoint; in TypeScript, every higher one did. The first confirmation took the directories of a quorum, whose honest validators
may all lack the newest checkpoint.

**Fix.** In both languages, [the lease](../confirmed-names-and-keys.md) starts with a block that is provably newer than the request, and a later block extends it only by the block time that has passed.

**Test.** `DirectoryLeaseTest`, `KeyDirectoryClientTest.pollsOfCutOffValidatorsDoNotExtendTheLease` and `aLaggingQuorumHidesNoRetirementFromANewProcess`, and two tests in `gateway-sealing.test.ts`.

**Cost.** The first sealed payment of a process waits for a new block, which [took 1.2 s instead of 0.2 to 0.3 s](../sealing.md#learning-of-keys) on an idle cluster. Nothing is sealed after ordering has paused for 20 s.

## Why the last 20 s remain

This was examined by reading, and nothing was built. Until a message arrives, a sender's inputs are the same whether or not a key has just been retired, so no rule closes the window.

| Option | Obstacle |
|---|---|
| Confirm the directory for each payment | That adds the wait for a block, 1.2 s on an idle cluster, and the key can still be retired between that block and the sending |
| A shorter lease | It only narrows the window, and every shorter pause of ordering would stop all sealing |
| Validators refuse a payload for a retired key | The ciphertext has then already reached a validator, which may be the thief's. It also needs a protocol rule that every recipient's and sender's release knows |
