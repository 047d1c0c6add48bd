# Measurements of single components

Each section is one measurement of the builds before release 0.4.0, with its method. The manual states only the main figure of each.

## A gateway with a key in an HSM

`checks/security/benchmark_hsm.py` offers 10,000 instructions of 300 bytes per second to one library gateway with default settings, for 15 s after 15 s of
warm-up. It shared six cores of an AMD EPYC guest with four validators. The ranges cover three runs, in which an HSM's gateway refused nothing.

| Key | p99 |
|---|---|
| In a file | 221 to 427 ms |
| In SoftHSM | 240 to 259 ms |
| 10 ms per signature, one at a time | 375 to 402 ms |
| 100 ms per signature, concurrently | 452 to 522 ms |
| In SoftHSM, with an outage of 4 s | 4.3 to 4.4 s |

With `--http`, on ten cores, an HTTP gateway that had just started did not keep up with that rate, whether its key was in a file or in the HSM.

## The observer

Four validators, two gateways with batched envelopes and one observer ran on loopback on an idle 32-core machine, at 40,000 payments of 300 bytes per second.
The ranges cover three runs of `checks/observer/measure_following.py --phase-seconds 12` and of `checks/observer/promotion.py --rate 40000`, with the start-up cache.

| | |
|---|---|
| The observer's longest lag behind a validator, sampled every 50 ms | 0.09 to 0.12 s |
| The observer's CPU time, without readers and with four | 0.25 to 0.27 cores; 0.37 to 0.43 |
| What the four validators together send to it, with or without its readers | 15.0 to 15.1 MB/s |
| Their CPU time without an observer | 1.19 to 1.42 cores |
| With the observer; and with four readers at the observer; or at the validators | 1.40 to 1.55 cores; 1.39 to 1.52; 1.60 to 1.76 |
| From the start of `promote` until the standby signs, with the first site frozen | 9.2 to 9.7 s, of which recovery waits 5 to 8 s |

## Reading from object storage

`checks/archive/object_storage.py --benchmark --payments 1500000`, three passes on a busy 32-core guest, read these entries per second from the bucket: `export` through
the cluster 119,000 to 141,000, `inbox tail` 118,000 to 136,000, `export` directly 149,000 to 176,000, and `audit verify` 161,000 to 206,000.

The only store tested is SeaweedFS 4.18 on loopback. AWS, other stores and Object Lock have not been tested.

## The key ceremony

One run each, on 4 cores of an AMD EPYC guest that other work kept busy. A step is one `nauset` process, with the JVM's start.

| | 64 members | 150 members |
|---|---|---|
| `init`, `deal` | 1.1 s, 1.7 s | 1.3 s, 1.6 s |
| `verify`, `install` | 2.2 s, 2.6 s | 2.7 s, 3.5 s |
| Exchange directory | 5.4 MB | 22 MB |
| All members' steps in one JVM, without faults | 23 s | 181 s |
| The same with f absent; with f Byzantine | 16 s; 19 s | 123 s; 130 s |

The last two rows come from
`mvn -pl :nauset-cli -am test -Dtest=CeremonyScaleTest -Dsurefire.failIfNoSpecifiedTests=false -Dceremony.members=150`.

## Others

- `audit verify` of a generated 10 GB log of 21.7 million 300-byte entries, in the page cache, took 8 s and 69 CPU seconds on a shared 32-vCPU AMD EPYC guest.
- One Java gateway sustained 40,000 instructions per second with one signature each, on 1.3 cores.
- An idle cluster logs 0.3 GB a day with 4 validators and 3.4 GB with 64 ([simulated](idle-log.md)). At the standard load, an archive grows by 1.3 TB a day.
- The training run of the start-up cache took about 150 s of CPU time, with a heap of up to 1 GiB, and a cache has 80 MB.

## What the deployment files have been run with

The unit has been run under systemd 252 on Debian 12, in an emulated x86-64 machine, as one of three running validators of a
four-member cluster on the loopback interface. That covered the commands and requirements above, a start at boot, receipts,
`systemctl stop`, a restart after SIGKILL, configuration errors, and an upgrade to a copy of the same
build. The service loaded a start-up cache that was created outside it; its own training run timed out under emulation. The unit
has not been run under load, through a reconfiguration or on another distribution.

`checks/image/image_and_chart.py ARCHIVE` builds the image, and installs four members' charts on a real API server with the restricted Pod Security profile.
It runs their containers and the command of `deploy/systemd/nauset-gateway.service` under bubblewrap, and makes a payment. It is not part of CI.

Never run: a kubelet or container runtime, and so `kubectl cp`, the probes and the Services; the Containerfile; a registry; the gateway's unit under systemd; an HSM in the image; arm64.
