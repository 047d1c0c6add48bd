# Assumptions about the libraries of release 0.4.0 (model-labelled)

A model that wrote none of the code read the journal's stores, the HSM binding, sealing, the S3 store, the connector and the new gRPC streams against
these sources. It continues [the first comparison](library-assumptions.md). "Memory" marks what was not looked up. The TypeScript client was not read.

| Subject | Source |
|---|---|
| PKCS#11 | The working text in `oasis-tcs/pkcs11` |
| RFC 9180 | Its source text in `cfrg/draft-irtf-cfrg-hpke` |
| pgjdbc, sqlite-jdbc, grpc-java | Their repositories at 64b2f1a21, e9d20c3a and 5966d30f15, which need not be the versions in use |
| PostgreSQL | The manual's text on `synchronous_commit` |
| Kafka Connect | `AbstractWorkerSourceTask` of an earlier release |
| AWS SDK 2.59.7 | Bytecode, and SeaweedFS 4.18 |

## Mismatches

Each test failed before its fix.

| Assumption | What is true | Fix | Test |
|---|---|---|---|
| Connect writes every polled record, or fails the task | With `errors.tolerance=all` it drops a record that a converter fails on, and the offset passes it | The connector refuses that setting | `NausetSourceConnectorTest` |
| `CKR_GENERAL_ERROR` from a decryption means a wrong tag | That is SoftHSM's use. The standard means a failure of the token, which was not retried, and was reported as a damaged share | A secret is damaged only if it fails twice while its key decrypts a fresh ciphertext | `Pkcs11HsmTest.generalErrorOfTheHsm…` |
| One `C_FindObjects` returns all matches | Only a count of 0 marks the end. A second wrapping key of the same name could survive its erasure | It reads to the end | `Pkcs11HsmTest.destroysEveryWrappingKey…` |
| `-Djavax.net.ssl.trustStore` suffices for a private CA, as the manual said | Without its password, a store in `keytool`'s default format has no certificates | The manual names `trustStorePassword` | By hand |

## Confirmed

| Subject | Assumption | Evidence |
|---|---|---|
| PostgreSQL | A transaction-local `synchronous_commit` decides its commit | The manual |
| | `targetServerType=primary` rejects standbys and read-only sessions | `ConnectionFactoryImpl.isPrimary` |
| | A failed batch quotes no payload | `BatchResultHandler` |
| | `reWriteBatchedInserts` merges rows, and `ON CONFLICT DO UPDATE` then fails on a repeated key | The journal's batches come from maps; the driver bounds the parameters |
| | `commit()` of an aborted transaction rolls back silently | Every commit follows a statement, which would fail first |
| | Freezing keeps `xmin`; the keys of advisory locks in `pg_locks`; `plan_cache_mode` needs version 12 | Memory |
| SQLite | `getErrorCode` is the primary code; a commit begins the next, deferred transaction; the busy timeout is 3 s | `SQLiteException`, `SQLiteConnection`, `SQLiteConfig` |
| | An error may close a cached statement, or roll the transaction back | `DB.execute`. Every `JournalException` closes the connection |
| | 256 terms of a union and 512 parameters are within the limits | Memory |
| gRPC | Thresholds and handlers are set while the call starts; `request` is thread-safe; `onReady` may be spurious | `ServerCallStreamObserver`. `SyncCall`, `ReaderStream` and `SubmitCall` check `isReady` again |
| | Grants ignore `isReady`, but are bounded | They follow requests, which an unready stream does not read. Read |
| | A suspension for an overdraft does not end the connection | It reads every 10 s, and any received data counts as a ping's reply (`KeepAliveManager`) |
| RFC 9180 | `DeriveKeyPair` gets 32 bytes that are used for nothing else, per slot and context; `info` is within 64 bytes; degenerate points are refused | "DeriveKeyPair", "KEM Key Reuse", "Input Length Restrictions", "Validation"; `SealingTest` |
| PKCS#11 | Function indexes, constants and the layouts of `CK_TOKEN_INFO` and `CK_GCM_PARAMS` | Memory, and SoftHSM accepts them |
| S3 | An upload is not buffered; HTTPS works; a missing key, a range past the end and a wrong secret are told apart | By hand over HTTPS: 300 MB with a heap of 128 MiB |
| | A connection that ends inside a response is an error, and no short object | New test in `S3ObjectStoreTest` |
| Connect | `stop` runs on the polling thread, also after a failed start | `AbstractWorkerSourceTask.close` |

## Not fixed

- An object is one `PUT`, which AWS limits to 5 GiB (memory). A file of 100 blocks that compresses to more stays local, with the alert.
- A refused `PUT` has `errorCode=null` beside its status, because `HttpURLConnection` drops the body of a reply to `Expect: 100-continue`.
