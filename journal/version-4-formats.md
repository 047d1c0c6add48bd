# The formats of protocol version 4

Sessions, recipients, sealing and the creator's clock all need fields that versions 1 to 3 lack. Each format change costs a consortium one
coordinated activation, so all of them are in one version. `docs/wire-format.md` has the result.

| Question | Options | Choice and reason |
|---|---|---|
| How a decoder knows the format | The epoch's version, or a first byte | The byte `0x84`, with which no earlier structure starts. A receipt must verify with the genesis file alone |
| Optional fields | A flag per field, as for deadlines; or typed items | Items in ascending order, which is canonical. The deadline flag needed its own hash tag, and kept envelopes with and without deadlines from merging |
| The size of a block's entries | See below | The header's payload size includes the attribute items |
| The clock | In the unit's header, or its payload | The payload, as the lead over the timestamp. Fork proofs keep one encoding. Its 13 bytes do not count towards `max_unit_bytes`, because existing parameters let one envelope fill a unit exactly. An idle unit's payload stays empty |
| A unit's payload digest | The whole payload; the envelopes' last links; or their encodings with payload digests | The last. The first hashes each payload twice, or three times at a verifier. The second is unsafe: cutting leading payloads off an envelope keeps its last link, so one digest would have two blocks |

**A wrong assumption.** The design left the header's payload size unchanged. But a reader finds the end of a block in its stream from that size and
the entry count, without decoding, and attributes made an entry's overhead variable. Counting their items in that field restores the exact size. An
upper bound would have forced the reader to decode on its event loop.

**Hashing once.** The calculated SHA-256 compressions for 300 bytes with a request digest fall from 20.8 to 15.1: 6 for the payload, 1.1 in place of 4.8 for the unit,
3 in place of 2 for the leaf, 2 for the tree, and 3 in place of 6 for the link. A prototype gained nothing measurable at 300 bytes. The gain for large
payloads has not been measured. Only syntax decides whether a frame is hashed as an envelope, so the digest does not depend on an epoch's limits.

**What could not be deleted.** A validator still votes in version 3 during an upgrade, so `ClockFrames` and the cases for a full unit stay until a later release.

**Vectors.** A script on the TypeScript primitives produced the `version_4` vectors from the specification, and `WireVectorsTest` computes the same bytes in Java.

## The dotless i

Release 0.1.0 wrote `cancellatıon` in a Turkish locale, and 0.3.0 accepted it so that such receipts would verify. A script that only excluded
`cancellation` then took a verified cancellation for a payment, and anyone could edit a receipt into that spelling. The parser now refuses it and names the right
spelling. The label is not signed, so the corrected receipt verifies. For the same reason the `attributes` object has one spelling: an empty or unsorted value is refused.
