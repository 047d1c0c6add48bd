# A lying validator made the Java client retain memory

**Found by.** The model that fixed the [same mistake in the validator](k24-retained-slices.md), by reading. A developer (a model) found the other three while testing it.

| A validator sends | The client kept | Fix |
|---|---|---|
| Small DATA frames, each in a full TLS record | The records: 8,192,000 bytes for 256,250 bytes of a response | `FrameGuard` copies each frame |
| PING frames, and reads nothing | An acknowledgement for each; it accepted all 4 million | The connection closes at 10,000 unsent writes |
| Empty DATA frames | An object per 1,000 frames, outside flow control (by reading) | An empty or padded DATA frame closes the connection |
| Further responses to a unary call | All of them, up to 8 MiB per call, after the call's end (by reading) | A second response closes the connection. A stopped receipt stream discards its messages |

**Failed attempt.** An earlier budget of frames is lost; its test failed with and without it. gRPC merges consecutive slices below 1 KiB, so a test needs alternating sizes.

**Test.** `ResponseFramesTest`, against a server that writes frames. Each row's case failed without the fix; the last two show the close, not the memory. Compressed responses were already
refused, and now have a test.

**Cost.** One more copy of all responses, on the heap, and a listener per write. The CPU time was not measured.
