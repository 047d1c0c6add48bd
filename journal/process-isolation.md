# Stalls and limits outside the protocol

Each of these let something outside the cluster stop a validator.

| Problem | Chosen | Rejected, and why |
|---|---|---|
| Idle connections used every descriptor, and the next file operation ended the process | One budget: fixed shares for the JVM, store, peers and monitoring, and the rest for clients | Surviving `EMFILE` in the store: a failed write must stop the validator. A minimum limit: small installations work with 1,024 |
| An evicted socket stays open until its event loop runs, so eviction alone bounds nothing | Accepting pauses at 16 evicted sockets | Refusing the newest connection: idle ones would lock peers out |
| A blocked standard error pipe stopped every thread that logged | `System.err` is a bounded queue with its own thread | Logback's `AsyncAppender`: gRPC logs through `java.util.logging` to the same stream, and the appender does not report what it drops |
| Three stalled requests held all threads of the JDK's HTTP server for 10 s | Netty, with the peer port's limiter | More threads: the JDK's server still refuses the newest connection at its limit |
| Only a name's first address was dialed | Each failure selects the next address, also a failed handshake | Dialing all at once: more descriptors and handshakes, for a rare case |

The client port has its own limiter, because it evicts fairly by member and address; the other two ports evict the oldest connection.

A key file that others can read was first refused everywhere. That failed the wire-format test, which writes a gateway's key as the
documents describe, so it would have stopped such applications at an upgrade. Now only a validator refuses: Nauset wrote its keys with
mode 0600, and they cannot be revoked.
