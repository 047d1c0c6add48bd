# Assumptions about libraries and the operating system

The code was compared with the libraries' sources. Sources jars were available for grpc-api and
grpc-stub 1.85.1, ACCP 2.5.0 and JDK 25. For grpc-core, grpc-netty and Netty 4.2.21 they were not: there, "bytecode" means
`javap` on the jar in use, and "upstream" means public source of another version. "Read" means that no test was added.

## Mismatches

| Assumption | Source | What is true | Fix and test |
|---|---|---|---|
| The start-up fsync makes replayed records durable | Public analyses of Linux writeback errors; modelled, not reproduced on a device | After a failed fsync the pages stay readable but clean, and the next fsync succeeds. A later power loss erased records that the restart had replayed | Recovery rewrites the bytes after the sync point. `FailedSyncTest` fails without it |
| A written key or genesis file is saved | `TextFiles` had no `force` | The data directory was durable and its keys were not | The file and its directory are synced, except for a test cluster's thousands of client keys. `FileDurabilityTest` |
| Message and stream limits bound gRPC's memory | `MessageDeframer` (upstream, bytecode), `NettyServerHandler` (bytecode), `ServerCalls` | The connection window refills by itself, so all limits are per call. One gateway could hold 32 x 256 unary requests of 4 MiB, and unread receipts on 64 streams | `BufferBudget` per member. `ResourceFailureTest` |
| The server's flow-control window is 1 MiB | `NettyServerBuilder`, `FlowControlPinger` (bytecode) | It grows to 8 MiB | Fixed at 2 MiB |
| An exception on an archive thread stops the validator | `ArchiveTask` | It was only logged, and a scheduled executor would keep a rethrown one in its future | It goes to the failure handler. `ResourceFailureTest` |
| An exception while writing frames is reported | `FrameWriter` | Netty only logs a listener's exception. After a failed direct allocation the link would send only heartbeats | Passed to the pipeline. `FramingTest` |
| Only the application produces output | JDK `KeyUpdate.java`; BoringSSL `tls13_both.cc` (upstream) | With the JDK's TLS, both ports accepted 500,000 KeyUpdate requests whose replies were never read, the client port without authentication | A backlog limit fixed it. The change to BoringSSL, which allows 32 consecutive updates, made it redundant, so it was removed. The tests stay in `PeerInputTest` and `ResourceFailureTest` |

## Confirmed

| Assumption | Source | Result |
|---|---|---|
| Metadata and HTTP/2 control frames are bounded | grpc-netty bytecode | 8 KiB; 10,000 queued frames |
| `onNext` after a cancellation does not throw, so a client cannot trigger the new failure handler that way | `ServerCalls` | True, because a cancel handler is set |
| Clients ping no faster than the server permits | Both builders' settings | 60 s against 15 s. Read |
| `SslHandler` reads while autoRead is off | `SslHandler.readIfNeeded` (upstream) | True; `PeerConnection` suppresses it. Read |
| Every trust manager path checks the endorsement, and an exception rejects | `AbstractCertificateVerifier` (bytecode) | All six methods do. New tests on BoringSSL: no client certificate; another validator's certificate |
| A resumed session keeps its validator index | Netty's OpenSSL contexts (bytecode) | Tickets are on, and resumption skips the trust manager. Clients have one context per validator. New test: two peers reconnect alternately with their own session caches |
| Parsing an unauthenticated endorsement is safe | BouncyCastle 1.87, by experiment | 15,000 nested octet strings and empty input both throw `IllegalArgumentException` |
| BLS keys and signatures are compressed, finite and in the subgroup | `BlsKeys`; blst `aggregate.c` (upstream) | Checked before each pairing; `as_fp12` commits the pending pairs. Shares need no check, because their combination is verified. Every use has its own domain tag, and keys are never aggregated, so the NUL ciphersuite fits. Read |
| The multi-scalar call's buffers | blst `multi_scalar.c` (upstream) | Scratch size from blst, `{first, NULL}` pointer lists, little-endian scalars, one arena per call and no shared state. Read |
| ACCP is thread-safe and keeps no state after an error | `EvpSignatureRaw`, `EvpSignatureBase`, `NativeResource`; `sign.cpp` (upstream) | Keys are locked, each thread has its own `Signature`, and `initVerify` resets it. `SignatureException` is thrown for a corrupt signature and counts as invalid. Envelopes and alerts sign digests, far below the 1 MiB limit. Read |
| Renames, locks and interrupts | `LocalDisk`, `StoreFiles`, `StoreTasks` only | fsync, rename, directory fsync in that order; the lock file is never reopened; each read has its own channel; the executors are not interrupted. Read |

Wrong guess: the upstream Pippenger loop reads a second point unconditionally, so a single share was refused. The bundled
library passes the existing one-share tests, so it is another version, and the change was reverted.

## Not fixed

- `BufferBudget` counts payload bytes. A small slice can retain a larger network buffer.
- The budgets sum to more than 1 GiB above 32 validators. The budget was not tested under the standard load.
- Netty's leak detector reports buffers of the gRPC *client* in tests that leave responses unread when a connection ends.
  `EntryReader` did leak that way; see [client-throughput.md](client-throughput.md#unread-messages).

## A crash in ACCP's self-test under emulation

One of about 20 validator starts under QEMU's software emulation (2 CPUs) ended with SIGSEGV in ACCP's HMAC self-test, on
the thread of `LibraryPreloader`. An emulator fault is the likely cause, but is not proven. No code was changed.

- `HMAC_Update` jumped through `ctx->methods`, whose upper six bytes had been replaced by `0x2f249000`. The context holds
  two more such values, and the length of the result array was read as `0x2e33` instead of 48.
- The three values are aligned like JVM class pointers and lie in the JVM's class space or CDS archive, but were stored at
  unaligned addresses. That suggests stray stores of JVM code into the Java heap: ACCP's HMAC code handles no such pointers.
- The context is a `byte[]` of one `Mac`, which the native code copies to its stack under a lock (bytecode and disassembly of
  2.5.0; `hmac.cpp`, upstream). The main thread was blocked. ACCP's constructor itself starts self-tests in the common pool,
  so they are concurrent without the preloader too. A search of public issues found no matching report.
- 300 native JVM starts on two loaded cores, with the validator's JVM options, all passed. Each ran `startPreloading`, and
  `createSigningKey` on the main thread 0 to 400 ms later. That bounds the native rate at about 1% (95% confidence), and
  does not exclude a rare JVM defect.

## Envelope chain and attestations

No way was found to make an unsigned instruction final or to split honest validators.

- A link binds the previous link, kind, ordered flag, sequence number and payload in an unambiguous encoding, and the
  signature binds the client ID and the last link. Any other content needs a SHA-256 collision or preimage. `EnvelopeChainTest`.
- A validator can drop leading payloads of an envelope, or prepend payloads of the same chain that it has not been sent but
  can guess. Each keeps its signed meaning. This is new: envelopes are not atomic. `docs/wire-format.md` says so.
- An attestation names the unit's digest, which covers the payload. Validators attest only after checking every envelope
  themselves, and a creator queues only envelopes with the verdict `VALID`, so it can count as an attester.
  `AttestationTableTest`.
- A client ID commits to its key, so a verdict depends on no state. Enrolment and revocation are checked at execution
  whatever the verdict.

## The many-host process test

Three things were changed after failures on two cores.

| Change | Verdict |
|---|---|
| `--empty-disk` replaces the rule that a late first start gets an empty disk | Right. The rule wiped all four validators, which is outside the fault model |
| `--quiet-seconds=30` | Right. It keeps the peers alive until the crashed host has caught up, and changes no assertion |
| 15/s over 200 gateways instead of 50/s over 8, in all three tests | Less strict: about one instruction per gateway never reaches an in-flight limit. Reverted |

With the old load the test failed in both runs, with 43 and 44 of 321 refused. In the run whose logs were read, the
validators became active 7.5 s after the load had started, the client refused explicitly after 6 s without a receipt, as
designed, and the host was crashed only after the load had ended. The lower load hid that the test no longer crashed a host
under load. The start delay is now 40 s instead of 15 s; with it and the old load, all three tests passed in one run on two cores.

The client of that time also reduced its limit on latency alone, after 3 s, which the lower load avoided too. That defect was
fixed separately (`overload-control.md`).

**Independent check, by reading the history: as strict as the original, with one unasserted condition.** The load (50/s over
8 gateways), the faults and the assertions on the result equal the first version's. The 40 s delay precedes the load and
relaxes no limit on the product. The crash is still due 2 s into the 7 s load, but it now also waits until validator 0 is
active, and nothing asserts that the load is still running. On a machine that needs over about 47 s to start the JVMs, only
the resulting refusals would reveal that. A load that starts before the validators was covered by accident and no longer is.
