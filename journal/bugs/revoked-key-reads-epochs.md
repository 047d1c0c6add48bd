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

## Why a revoked gateway keeps the proofs

A second examination, by reading, found no fix that keeps the promise that a revoked gateway can read its receipts.

1. To report a payment as never final, the gateway needs denials from f + 1 validators of the **current** committee. The fault bound does not cover an earlier one, whose keys may have been replaced because they were stolen.
2. It must therefore authenticate the current validators, which needs their keys and addresses, verified from the genesis.
3. A proof signs one hash of the whole committee, so no field can be withheld without a new proof format. Keys and client addresses would have to stay in any format.
4. A validator cannot tell the owner of a revoked key from its thief, nor whether the owner has read all its receipts.

| Option | Why not |
|---|---|
| Proofs only up to the revocation's epoch | Breaks 1 and 2 after any later replacement of keys or hosts |
| Proofs only while the validator retains the revocation | Any archive retains it for ever, and one validator suffices |
| The member key reads the receipts instead | A removed member has no valid key |

`EpochAccessTest.hidesLaterCommitteesFromARevokedGateway` is expected to fail.

## An attempt, not kept

With `GetEpochs` refused to revoked gateways, `refusesARemovedMemberAndAReplacedMemberKeyOnOpenConnections` failed where a removed member's gateway fetches the proofs that it needs to authenticate a validator with a replaced key.
Serving only the proofs that change a key or an address would pass the expected failure, whose change has none. But those proofs are exactly the ones that reveal something, so that would fix nothing.
