# A restart cancelled an accepted payment by the limit of the genesis

**Found by** an independent test, on real processes.

**How it showed.** A gateway started without its epoch file and reached the validators late. Its session opened before it had the epochs, and it cancelled a payment above the first epoch's `max_payload_bytes`.

**Cause.** The [earlier fix](../gateway-sessions.md#the-simulator) assumed that an open session implies a current committee. Receipts verify without epochs.

**Fix.** `OversizedRows` cancels only after a quorum has confirmed the epoch. Until then no row is sent.

**Test.** `GatewayStateMachineTest.holdsARowBackUntilAQuorumHasConfirmedTheLimitThatItExceeds`. **Cost.** One confirmation, only if a row exceeds the known limit.
