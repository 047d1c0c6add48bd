# An option out of its range gave exit code 1

**Found by** a developer (a model), by comparing the commands with the exit codes in `docs/cli.md`.

**Symptom.** An option with a value outside its range, or two options that exclude each other, ended a command with 1, the code of a
failed operation. A script that retries on 1 would repeat a command that can never succeed.

**Cause.** Only the parser's own errors gave 2. Checks inside the commands threw the exception of any other failure.

**Fix.** Those checks throw `UsageException`, which `CommandRunner` maps to 2. An independent tester (a model) of the connectors
found it again in `gateway serve --key-retention-hours`, and `--journal-url` had it too.

**Test.** `BadInputTest.distinguishesAUsageErrorFromAFailure`. It failed without the fix of those two; the others were seen by running the commands.

**Cost.** None.
