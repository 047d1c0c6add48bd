# `nauset demo` failed if another program took one of its ports

**Found by** a model that reviewed the known issues.

**Symptom.** A validator exited with `cannot listen on client_listen_address`.

**Cause.** The ports are unbound between their choice and the start of the validators.

**Fix.** If the start fails and one of the ports is in use, the demo tries other ports, three times in all.

**Test.** `TemporaryClusterTest`, which failed with one attempt.

**Cost.** None.
