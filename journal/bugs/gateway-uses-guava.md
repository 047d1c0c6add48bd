# The durable gateway failed beside an application's own Guava

**Found by.** `scripts/test-release`, before any release had the bug.

**How it showed.** `NoSuchMethodError` for `Splitter.splitToStream` in `DurableGateway.open`.

**Cause.** Four fixes named Guava's classes in `nauset-gateway`, although the released client jar relocates its copy. Only a comment forbade that.

**Fix.** The module uses the JDK alone.

**Test.** `ArchitectureTest.durableGatewayUsesNoRelocatedLibrary`, which failed without the fix.

**Cost.** None.
