# The advice for `submit`'s uncertain lines could pay twice

**Found by** an independent test, by reading.

**Symptom.** The help said to look for such a line with `tail`, and otherwise submit it again. The line could become final after that check, and `tail` shows a sealed one as ciphertext.

**Cause.** An absence proves nothing while a validator may still hold the envelope.

**Fix.** The procedure first revokes the key, after which none of its envelopes can become final. It then looks the lines up by gateway and sequence number in `export`, whose end is current.
Cancelling the numbers would spare the key, but the command has no such option, and the cluster is unreachable when the command gives up.

**Test.** `SealingProcessTest.checkDecisionOfUncertainLines` runs the procedure's commands.

**Cost.** A new gateway key after each such failure. A [durable gateway](../../docs/durable-gateway.md) needs none.
