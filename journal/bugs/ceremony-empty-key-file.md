# A failed write left an empty key file, which a repeated step kept

**Found by.** An independent tester (a model) of the ceremony and upgrades, on real processes.

**How it showed.** After one ENOSPC, the repeated `init` failed, and the repeated `install` exited with 0 and an empty share.

**Cause.** `TextFiles.writeSecretText` created the file under its final name.

**Fix.** It writes and syncs a temporary file, and renames it unless the final name exists. That covers every key and TLS file.
The temporary name is fixed, so a repetition removes a crash's copy of the secret. `install` also compares a kept share with the
derived one.

**Test.** `FileDurabilityTest.failedWriteOfAKeyLeavesNoFile` and `CeremonyTest.installationKeepsNoShareFileWithOtherContent`. Both
failed without the fix. The reproduction injects its fault by file name, so an adapted copy names the temporary file and requires
the fault to occur.

**Cost.** None.
