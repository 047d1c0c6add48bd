# Replaced hosts stopped Java clients with `BAD_SIGNATURE`

**Found by** an independent test.

**How it showed.** Two of four hosts were replaced, one after another, at their old addresses. Idle readers and the Kafka task then failed, and so did new clients that had only the genesis file.

**Cause.** `ErrorTally` took f + 1 rejected certificates for a wrong genesis file. It kept them across epochs, and did not wait for the validators that would have supplied the new keys. Only `QuorumQuery` waited.

**Fix.** The tally has the rule for all its users: `BAD_SIGNATURE` is conclusive only if no validator has ever accepted this client, and every validator has failed in the current epoch.

**Tests.** Three in `ErrorTallyTest`.

**Cost.** A wrong genesis file is reported only after the slowest validator has failed or timed out.
