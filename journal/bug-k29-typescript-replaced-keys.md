# The TypeScript client's cursor trusts replaced keys (K29, open)

**Found by** a model that read the client against the rules of reconfiguration.

**Symptom.** Two servers with genesis keys of a four-member cluster claimed sequence number 1,000,000 and a pruned receipt.
`getGatewayCursor` returned that number for a gateway without entries, although the third server reported epoch 1. With one such server it
returned 0. Keys that a change has removed or replaced do not count among the f of the current committee.

**Cause.** The client knows only the genesis committee. It neither reads `nauset-epoch` nor verifies epoch proofs.

**Not fixed.** The client must verify the chain of epoch proofs and ask the newest committee. Refusing on an unverified epoch hint would
let one liar block every cursor, and requiring f + 1 hints misses this case.

**Test.** `clients/typescript/test/replaced-keys.test.ts` asserts the false cursor, so a fix makes it fail. Its servers are stubs with real TLS
endorsements; the change itself is represented only by the honest server's epoch metadata.
