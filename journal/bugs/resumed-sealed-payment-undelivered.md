# The manual's crash recovery lost a sealed payment

**Found by** an independent test.

**Symptom.** An application saved `encode()` and resumed as the manual showed. The payment became a public entry without recipients, or a paid one was reported as `CONFLICT`.

**Cause.** The example passed the saved bytes as plain payloads, which have the same type. No test ran it.

**Fix.** The manual has one procedure for all instructions, which saves a `PreparedInstruction` and so keeps the recipients and the deadline. Every method that takes a plain payload throws if that decodes as a prepared
instruction of this gateway. A distinct type would not help, because the bytes pass through the application's database. TypeScript resumes only from its own records, which have a checksum.

**Test.** `ManualExampleTest` runs every Java example of the page, and fails if the page has one that it lacks. `InstructionCheckerTest.refusesASavedInstructionAsAPayload`.

**Cost.** One comparison of 32 bytes per payload.
