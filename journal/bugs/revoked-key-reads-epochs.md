# A revoked reader could read the epoch proofs

**Found by** an independent tester (a model) of upgrades and access control.

**Symptom.** `GetEpochs` gave a revoked reader every member's addresses and keys.

**Cause.** The access rule allowed revoked keys of all roles.

**Fix.** A revoked reader gets `REVOKED`. A revoked gateway keeps the call, and now gets every proof, also after its member's removal: it
may read its receipts, and cannot reach validators whose keys or addresses have changed without the proofs. The manual says so.

**Rejected.** Refusing gateways too. A departed member could then not learn whether its last payments are final.

**Test.** `EpochAccessTest.refusesProofsToARevokedReader`, which failed without the fix. The reproduction also demands `REVOKED` for a
gateway, so it still fails; a copy that checks the reader, and that the gateway gets nothing but the proofs, its receipts and its status,
replaces it.

**Cost.** A revoked gateway's key still shows the committee.
