# Appending a token to the generated file locked out every caller

**Found by** an independent test. After `openssl rand -hex 32 >> token`, both the old and the new token got 401.

**Cause.** The generated file had no line end, so the two tokens became one.

**Fix.** A generated file ends with a line end. Existing files stay unchanged, because a caller may send their whole content as the token. If text is appended to the last line of such a file,
a running service keeps its tokens and logs the cause. A service that starts on the joined line cannot tell it from one long token.

**Tests.** `BearerTokenTest.acceptsBothTokensAfterALineIsAppendedToTheGeneratedFile` and `keepsTheTokenOfAFileWithoutALineEndToWhichAnotherIsAppended`.

**Cost.** A caller that reads a newly generated file must strip the line end. Four of the project's own tests and checks did not.
