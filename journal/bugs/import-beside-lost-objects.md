# `import-archive` mishandled lost objects on both sides

**Found by** an independent test, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| It exited with 0 although the copy's bucket lacked a released file | The release records only moved the expected end | It imports the rest, and then fails with the heights of every released file that no source has |
| With the archive's own objects lost, a copy that began inside a file restored nothing | A height that the copy lacked counted as possibly intact, which ended the command | Such a height is left out if the store reports the object as missing or damaged, or the validator has marked it |

The incomplete file is uploaded under another name, so an object that returns still completes it.

**Cost.** An import from a bucket whose owner has given up lost objects fails after its work, as an audit does. An outage, or an unreadable object that no validator has marked yet, still ends the command.

**Tests.** `ObjectFailureTest.importSavesThePartOfALostObjectThatACopyHas` failed without the fix, and `importReplacesNoObjectDuringAnOutage` guards its limit. `ObjectStorageTest.offlineReaderNamesAMissingObjectBelowTheLastOne` covers the new query, but not the command's exit code.

## Later: an outage dropped the intact blocks of a damaged object

**Found by** an independent test of that fix. With the validator's mark, every read error counted as a loss, also one of an outage. The imported file then hid the object's readable blocks.

**Fix.** The mark no longer counts; only the store's own answer does. So an object whose reads fail without such an answer ends the import, until the operator deletes it.

**Test.** `importReplacesNoObjectDuringAnOutage` now has the mark, and failed without the fix. The case of an unreadable object is gone from the other test.
