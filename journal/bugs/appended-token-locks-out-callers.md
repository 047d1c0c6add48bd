# Appending a token to the generated file locked out every caller

**Found by** an independent test. After `openssl rand -hex 32 >> token`, both the old and the new token got 401.

**Cause.** The generated file had no line end, so the two tokens became one.

**Fix.** A generated file ends with a line end. Existing files stay unchanged, because a caller may send their whole content as the token. If text is appended to the last line of such a file,
a running service keeps its tokens and logs the cause. A service that starts on the joined line cannot tell it from one long token.

**Tests.** `BearerTokenTest.acceptsBothTokensAfterALineIsAppendedToTheGeneratedFile` and `keepsTheTokenOfAFileWithoutALineEndToWhichAnotherIsAppended`.

**Cost.** A caller that reads a newly generated file must strip the line end. Five of the project's own tests and checks did not.

**An independent test broke the first version twice.** The training of the start-up cache sent the line end too, and so wrote no cache. And the rule applied to any content without a final line end, so a file
that was read during its write was then ignored for good (`acceptsAFileThatWasAlsoReadDuringItsWrite`). It now applies only to a generated token that the service found at its start.
