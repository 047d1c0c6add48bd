# A damaged index of an unreadable object unmounted the archive

**Found by.** An independent review, as two leads.

**Symptom.** The archive stayed unmounted and retention waited. Separately, a file imported over a damaged object was neither scrubbed nor uploaded for ten minutes.

**Cause.** Rebuilding the index threw while the archive was opened. The set of released files was read only with each full listing.

**Fix.** Such a file leaves the index until it is restored or fetched, and is never `PRUNED` meanwhile. Every listing and check looks at the local files again.

**Tests.** `ObjectFailureTest.damagedIndexOfAnUnreadableObjectAffectsOnlyItsFile` and `importOverADamagedObjectIsUploaded`.

**Cost.** None.
