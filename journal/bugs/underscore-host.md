# One host name with an underscore stopped every Java client

**Found by.** An independent tester (a model) of the client library. Another found it through the readers and an address change.

**Symptom.** Gateways closed, and `submit`, `tail`, `export` and `reconfigure` exited with `Invalid host or port`.

**Cause.** gRPC builds a URI from the host and throws when the channel is created. No caller took that for one validator's
failure.

**Fix.** `AddressResolverProvider` parses and resolves the address inside the channel. Such names now work, and any text that
cannot be resolved fails that validator's calls as `UNAVAILABLE`.

**Rejected or failed.** A `dns:///` target was not tried, because it is a URI too.

**Test.** `UnusableAddressTest`, whose case with an underscore failed without the fix.

**Cost.** A host that is invalid in a URI is dialed without the JVM's HTTP proxy.
