# `receipt verify` accepted other spellings of `kind`

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** `"Cancellation"` verified, so a script that tests for `"cancellation"` took it as paid.

**Cause.** Jackson ignored the case of enums, and trims them.

**Fix.** Enums have one spelling. The one exception is that of release 0.1.0 in a Turkish locale, in which every "i" lacks its dot, because
its receipts must verify for ever.

**Test.** `ReceiptJsonTest.rejectsOtherSpellingsOfTheKind`. It failed without the fix, and the reproduction passes.

**Cost.** Enums in other JSON files must be in lower case too, as all commands write them.

**Still open.** An independent tester (a model) of this fix showed that the exception allows the same deception, with `cancellatıon`. That
line is byte for byte what release 0.1.0 wrote, so no verifier can both refuse it and keep that release's receipts valid.
`ReceiptJsonTest.rejectsAKindWithDotlessLetters` is expected to fail.
