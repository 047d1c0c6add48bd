# A URL with several hosts found no password in `.pgpass`

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** The service exited with 1, and named only the last host.

**Cause.** The driver's lookup does not match a list of hosts.

**Fix.** The gateway connects to one host after another, and reports each failure.

**Test.** `PostgresGatewayTest.passwordFileAppliesToEachOfSeveralHosts` failed without the fix. The reproduction passes.

**Cost.** `loadBalanceHosts` has no effect.
