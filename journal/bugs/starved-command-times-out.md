# Two process tests fail when a new JVM gets too little CPU time for its first call (open)

**Found by** a model that repeated the command line's tests: in one of the runs, at a lowered priority and a load average of 360 on 32 cores.
Runs at a load average of about 200 passed.

**How it showed.** `nauset status` in `ClusterProcessTest`, and `nauset reconfigure propose` in `ReconfigureProcessTest`, exited with 1.

**Cause.** `ClusterClient` gives a call 5 s, and a process's first call also loads the classes of gRPC and TLS. The error of `propose` shows 3.6 s before name
resolution ended; that of `status` was not kept. The commands named the cause and answered nothing wrong.

**Not fixed.** A longer timeout would delay every such command beside a frozen validator, and a test that repeats a failed command would be less strict.
