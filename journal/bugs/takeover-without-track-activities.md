# With `track_activities = off`, no standby replaced a frozen instance

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** The standby waited without a warning.

**Cause.** It read `pg_stat_activity.state_change`, which that setting switches off.

**Fix.** The holder replaces an advisory lock by one with the next key, which other sessions see without a commit. The standby times that on
its own clock.

**Rejected and failed.** A heartbeat row would need a commit, so it would stop during one long transaction.

**Test.** `PostgresGatewayTest.standbyReplacesAnInstanceThatFreezesInsideATransaction` now runs with the setting off. The reproduction
passes.

**Cost.** Up to four more statements per second. A commit that waits over 5 s, as for a missing synchronous replica, now causes a takeover.
An instance of `cbb17fb` has no such heartbeat, so the first upgraded standby replaces it.
