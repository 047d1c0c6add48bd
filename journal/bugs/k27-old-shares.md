# K27: a quorum of old shares forges receipts

**Found by.** Known from the design. A tester (a model) of the core added the second case, by reading.

**How it shows.** The checkpoint key never changes. So q shares of any past or cancelled committee sign a checkpoint for any height, which
every client and every downloading validator accepts. Fewer suffice beside k honest validators that are still in that epoch: with q - k old
shares and validator keys, former members can run the old epoch on with them, and certify a conflicting block. Both cases need more than f
members of that committee to keep or leak what they had to erase.

**Why it is not fixed.** A receipt must verify with the genesis file alone, offline, for ever and in every epoch. Take a verifier with only
that file, and a receipt that q genesis shares have signed for position p. In one history the cluster never changed, and the receipt is
true. In another the cluster changed before p, and the same bytes were made later with the same shares. The verifier's input is identical,
and it must accept the first, so it accepts the second. The same holds for a validator that has not heard of the change. No rule of
verification can separate the two; only erasure can.

**Knowing the change does not help.** A BLS signature is a function of the key and the message. Old and new shares interpolate to the
same key, so their signatures of one header are the same 48 bytes. A client that knows the last height H of an epoch therefore cannot
refuse "a checkpoint of the old shares above H". An epoch number in the header would be chosen by the forger. The proof of the change
fixes only the chain up to H.

**The bound.** Checkpoint H has q signers. The honest ones have executed H, and sign nothing above it in that epoch. So k is at most
n - q, and a forgery needs at least 2q - n > f old shares. The guarantees assume that those are erased, so no promise is broken.

A second model checked these arguments against the code, and added the last two.

| Considered | Result |
|---|---|
| A new checkpoint key per epoch, with the proofs in each receipt | Protects only a verifier that already knows the later epoch. Released clients could verify no later receipt, and a forger would simply present an epoch-0 receipt |
| A second, per-epoch signature that validators and online clients check | Protects those that know the change, at twice the threshold signatures per block. Offline verification, which settlement disputes use, stays as it is. Not built |
| Forward-secure shares | They also depend on erasure |

**Test.** `EpochChangeTest.quorumOfReplacedSharesSignsNoCheckpoint` is expected to fail.
