# Keys in an HSM

**Problem.** Every key was a file, and a bank may not keep a payment key in one. Signing was assumed to take 20 µs and never to fail, so it ran on
event loops and on the consensus thread.

## The binding

| Option | Result |
|---|---|
| SunPKCS11 | No Ed25519 in JDK 17.0.15 or 25.0.3. It did wrap with AES-GCM |
| `org.xipki:ipkcs11wrapper` 1.0.9 | Signed on both JDKs, but was last released in July 2024, and has JNI code under another licence |
| The foreign function API, in a Java 25 module behind a service interface (chosen) | About 2,500 signatures per second and thread on SoftHSM, like the wrapper. The client library gains no dependency |

One binding also wraps, so that there is one login and one recovery. Each signature is verified before use, because a key's name may belong to another
key after a reconnection. A rejected PIN is remembered: four retries a second would lock a token at once.

## Validators

A key says whether it is remote. A file key still signs inside the call that builds the unit. For a remote one, a worker signs, and repeats the same
header until the key answers. Then the permission and the fence are checked again, because a recovery may have begun meanwhile.

| When the signature is late | Result |
|---|---|
| Always send the unit | An old round extends the permission to sign, but does not show a recovering second instance that this one runs |
| Always drop it, and sign that round again | A second signature for the round, although the first never left the process |
| Always drop it, and skip the round | Ordering stops for good if the quorum needs this unit |
| Drop it only if a quorum has that round, and never sign the round again (chosen) | |

**A wrong guess.** The first version also dropped a unit *at* the floor. That is the first round of a new epoch, so every validator dropped it, and the
cluster stopped. A simulator test of a resharing found it.

A process that crashes between the signature and the log write may sign another header for that round, as with a file key. The first was never sent.

With every genesis key remote, a fifth of all 1.5 s periods offline and 4% of the other calls failing for 20 s, 599 of 600 simulator seeds passed. In the
other, no safety invariant failed: a gateway kept resending to one validator while the cluster was ordering. Its cause was not found.

Four validators and a gateway at 500/s on two busy cores, one run each:

| The HSMs | p50 | p99 |
|---|---|---|
| SoftHSM | 217 ms | 294 ms |
| 20 ms per signature | 243 ms | 924 ms |
| 100 ms per signature | 566 ms | 908 ms |
| That of the gateway's validator fails for 10 s; hangs for 12 s | 169 ms; 187 ms | 826 ms; 826 ms |

## Shares

SoftHSM has no BLS mechanism, and a resharing needs the scalar, so shares are only wrapped. One key for everything would leave old backups useful, and one
per secret would put 150 objects per change into the token. Each attempt has one key for its seed and dealings, and one for its shares. With a single key
per attempt, a standby with a copy from the middle of a change would have erased its dealings, and with them the key of the other site's shares.

A file that cannot be unwrapped is an error. Treating it as missing, like a damaged share, would let a start with the wrong token erase it. Only the
process that holds the data directory wraps existing files: a command could otherwise wrap them under a running validator that has no `key_uri` yet.

## Gateways

Tokens are signed once per validator, off the event loop, so receipts and reads continue in an outage. A remote key always batches. While a signature is
late, the next flush waits for up to 250 ms, so a serial HSM gets fuller envelopes instead of a queue. An envelope whose grant has expired during its
signature is still sent; in a shortage, the validator does not read it before its turn.

With one signature per instruction, SoftHSM made 69,928 of 300,000 instructions final at 10,000/s, and the rest were refused. On the same two cores,
with batches, all of the measured 15 s were final, but up to 27,026 were refused while the five JVMs warmed up, and 46,240 with a key file. An outage of 45 s at
500/s refused nothing, and lost nothing. Its warnings said that the gateway waited "for a validator"; its last error now names the HSM.

On an idle 32-core machine, each case with its own cluster, three runs at 10,000/s, without a start-up cache (p50 / p99 in ms):

| Key | Library gateway, 6 cores | HTTP gateway on SQLite, 10 cores |
|---|---|---|
| File | 220 / 427, 171 / 233, 163 / 221 | 8,780 / 20,665, 13,746 / 25,396, 13,996 / 25,925 |
| SoftHSM | 184 / 259, 181 / 240, 176 / 257 | 10,949 / 22,041, 13,246 / 24,196, 17,092 / 27,106 |
| 10 ms, serial | 289 / 381, 285 / 402, 263 / 375 | |
| 100 ms, parallel | 382 / 522, 368 / 455, 337 / 452 | 13,987 / 25,072, 12,608 / 23,064, 13,426 / 25,509 |
| An outage of 4 s | 231 / 4,312, 206 / 4,252, 201 / 4,365 | |

The file key's first library run refused 19,997 instructions during its warm-up. The HTTP gateway misses the rate with a file key too, so the HSM is not
the first limit there; the gateway and its load generator were not profiled. In three HTTP runs with an HSM key, 3 to 6 requests lost their connection, so
the script's count of final answers differed from the entries. Every payment had exactly one entry. The deferred flush was not measured by itself.

A durable gateway derives its request secret from its key's seed. After an import it would silently have used the public client ID, and with a lost
journal paid twice, so a remote key now needs `request_secret_file`.
