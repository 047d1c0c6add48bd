# The time that CI takes

**Problem.** `.ci/run` took 17 minutes, and `scripts/test` 11.5 of them. Maven starts a module only after its dependencies' tests, the
modules are almost a chain, and each ran its test classes in one JVM.

| Option | Verdict |
|---|---|
| JUnit's threads within one JVM | Not tried: tests share system properties, standard streams and one heap |
| More forks in one reactor | Leaves the sum of each module's longest class |
| **Compile once, then one Maven process per module, with a fork per six cores** | 298 s, of which 126 s compiling, at a load average near 50 on 32 cores |
| **That, beside CI's other jobs** | 501 s for all of CI with the new upgrade test, 442 s of it `scripts/test`, at a load average above 100 |

One run each, on a machine that other work overloaded. The longest classes, `ClusterRunTest` and `ClusterProcessTest`, now set the time.

Tests chose ports by binding and releasing them, so concurrent JVMs could take the ports of a validator that was starting or down. A
process now holds the UDP port of the same number until it exits, which needs no lock file and no clean-up after a crash.
