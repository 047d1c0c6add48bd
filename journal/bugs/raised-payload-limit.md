# A paid key got 413 after `max_payload_bytes` was raised

**Found by.** Two independent testers (models), of the gateway and of the epochs, on real processes.

**How it showed.** A restart did not apply the limit, and a standby refused the repeat of a final key.

**Cause.** The limit came from the epoch file at the start, and was checked before the key's lookup.

**Fix.** Every instance polls for epochs every 2 s. The limit applies only to a key that neither the journal nor an orphan knows, and gives
413 only if a validator has answered within 10 s. Up to 64 bodies above the limit are read at once, to the protocol's fixed 1 MB. The
converse was a stop, by reading: a pending payload above a lowered limit failed every start. It is now cancelled.

**Test.** `DurableGatewayContract.knownKeyIsAnsweredWhateverThePayloadLimit` and `pendingKeyAboveALoweredPayloadLimitIsCancelled` failed
without the fix. Both reproductions pass.

**Cost.** One status call per instance every 2 s.
