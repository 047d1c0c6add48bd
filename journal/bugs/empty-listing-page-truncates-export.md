# An empty reply ended a listing

**Found by.** An independent test.

**Symptom.** After a page with status 200 and no body, `export` exited with 0 on 442 of 694 entries.

**Cause.** The SDK decodes an empty body as a page without fields, and its paginator stops at any page without a token.

**Fix.** A page must have `IsTruncated=false` or a continuation token.

**Tests.** `S3ObjectStoreTest.listingEndsOnlyAtAPageThatSaysSo`. The last page in `listsEveryPage` gained the field, which every real store sends.

**Cost.** None.
