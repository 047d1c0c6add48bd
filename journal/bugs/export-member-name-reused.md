# `export --member` omitted a member that had rejoined

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** `Exported 0 entries` with exit code 0.

**Cause.** A name selected the first of the indexes that have had it.

**Fix.** A name or number that matches several members is an error that lists their indexes, also in `reconfigure` and `client init`. An
export by name fails at an entry of a member whose name it does not know.

**Test.** `MemberProfileTest` and `OfflineExportTest.refusesAMemberNameThatAnUnknownLaterMemberMayHave`. They failed without the fix, and
the reproduction passes.

**Cost.** An offline export by name needs `--epochs` once an added member has entries in the range.

**Second attempt.** An independent tester (a model) of this fix found that a renamed member still gave a wrong export, and that members with
numeric names could no longer be selected. An offline export by name now always needs `--epochs`, an export from a cluster first proves that
its epoch is current, and `index:N` selects any member. `OfflineExportTest` and `MemberProfileTest` failed without that. Two existing calls
in `OfflineExportTest` now pass `--epochs`.
