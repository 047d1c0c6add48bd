# `export --member` omitted a member that had rejoined

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** `Exported 0 entries` with exit code 0.

**Cause.** A name selected the first of the indexes that have had it.

**Fix.** A name or number that matches several members is an error that lists their indexes, also in `reconfigure` and `client init`. An
export by name fails at an entry of a member whose name it does not know.

**Test.** `MemberProfileTest` and `OfflineExportTest.refusesAMemberNameThatAnUnknownLaterMemberMayHave`. They failed without the fix, and
the reproduction passes.

**Cost.** An offline export by name needs `--epochs` once an added member has entries in the range.
