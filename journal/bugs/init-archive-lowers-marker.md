# `init-archive` lowered the version of a lost marker

**Found by:** reading the code.

**How it showed:** After an archive had lost its marker, `init-archive` wrote one of version 2, whatever the archive held. Until the
next block file was published, release 0.3.0 accepted that archive. Its `import-archive` takes a block of protocol version 4 for damage,
and omits it when it rewrites the block's file.

**Cause:** Only the publication of a block file raised the marker's version.

**Fix:** `ArchiveMarker` scans the last block file. The marker gets version 4 unless that file is intact and ends in an earlier
protocol version. An existing marker that is damaged or too low is replaced too. Writing version 4 always was rejected, because a
validator could then not return to release 0.3.0 before the activation.

**Test:** `ArchiveTest.initializationGivesAnArchiveOfProtocolVersion4AMarkerOfFormat4`, whose four cases failed without the fix, and
`InitArchiveTest.restoresTheSameMarkerToAnArchiveOfRelease030`.

**Cost:** The command reads one block file.
