# A checked session accepted a key twice within one envelope

**Found by** an independent test: the simulator's reference model of stale entries, `SessionKeyModel`, which was written from the documents. 10 of the first 200 seeds violated `true_staleness`.

**How it showed.** An entry was ordered although an earlier payload of the same envelope had its key, or had dropped the keys from its read ordinal on. `docs/protocol.md` makes both stale.

**Cause.** The ledger compared every payload of a run with the state before that run. All validators divide an envelope into the same runs, so they agreed. A durable gateway never signs a key twice in one envelope,
and its read ordinals ascend, so no key was paid twice. Another signer would have got a result that depended on where an expired instruction ended a run.

**Fix.** A run ends before a repeated key, a lower read ordinal, or a new period. That payload is then compared with the updated state.

**Cost.** One hash set per run of a checked session; not measured. Other gateways' envelopes are unaffected. Protocol version 5 is unreleased.

**Tests.** `CheckedSessionTest.keyThatRepeatsWithinOneEnvelopeBecomesAStaleEntry`, and `true_staleness` in every seed. The ten seeds pass.
