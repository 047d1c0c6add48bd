# One proxy for all validators

**Problem.** A client needs a route to every validator, and a bank's firewall permits one way out. The JVM's proxy properties worked, but they are
process-wide, exclude loopback by default, and made a failure of the proxy read like that of a validator.

| Option | Result |
|---|---|
| A relay service of our own | Another process to run and secure. Banks have CONNECT proxies already |
| `validator_addresses` with one forwarded port per validator | Breaks at each reconfiguration |
| `proxy_address` in the channel's name resolver (chosen) | Every channel comes from one function, so no connection can miss it. The target stays unresolved |

In TypeScript, the same option sets grpc-js's `grpc.http_connect_target`, and the certificate's own connection takes the same route.

**Errors.** An interceptor names the proxy in each failed call. That was not enough: with a frozen proxy, `submit` timed out before any call had ended,
and reported only `replyCount=0`. The timeouts of quorum queries and claims now name it too.

**The check.** Sampling the kernel's socket table would miss short connections. Instead, a relay at each announced address sees every connection, and
admits only the proxy's source address. A client without the setting is the control. The JVMs get an empty hosts file, and a reconfiguration moves a
validator to a name that only the proxy resolves. One run had 178 tunnels and no direct connection. The Kafka connector ran behind the same relays once,
outside CI: 49 tunnels, none direct.

**Left out.** A proxy login for the `nauset` command and for TypeScript's `proxyAddress`; TLS to the proxy itself.
