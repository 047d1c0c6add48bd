# Trial of the manual

A model that had not seen the project followed `README.md` and `docs/` with a release archive of 0.4.0, installed outside the source tree. It had three shared cores of
a machine with a load average above 100, so the times are high. The steps ran once, on test clusters of four, with other directories and ports than the manual's.

## Finding code from the docs

The answers were fixed before any source file was opened. Four of five were right.

| Behaviour | Answer | Source |
|---|---|---|
| Muting a forker | `ForkHandler` | The same |
| Refusal without credit | `Admission` | The same |
| Skipping an ended session's instruction | `Ledger` | The same |
| A block's inbox root | `Inboxes` | `BlockInboxes`, in another module. The code map now has a row for it |
| Signing after a lost disk | `RecoveryProtocol` | The same |

## Runbooks

| Step | Result | Change |
|---|---|---|
| `demo`, from the tree and from the archive | Worked, in 93 s with part of the build and in 53 s. The first warned of 10 s without a connection | The docs name `dist/` |
| Paying over HTTP | Worked, but `receipt verify` refused the whole response | The page extracts `receipt` |
| A sealed payment through `reader serve` | Worked | |
| Replacing a disk | Worked; the validator signed 11 s after its first log line | The docs say where a test cluster's process IDs are |
| Outcome log, JSON logs, read log | Worked. A new payment had `is_stored: false`, which reads as a lost write. A read of three entries showed only `[[0,1]]` at first | The field is `is_repeat`. The page explains it, the ranges, and that JVM warnings stay text |
| tinyproxy | Worked. The errors named a stopped proxy and a forbidden port | |
| SoftHSM | The page's script ran with only its port changed | |
| Observer, promotion and new addresses | Worked; `promote` took 13 s. The metrics port moved, because "both listen addresses" omitted the third. The link for the address led to steps that stop the validator | Both sentences |
| SeaweedFS | Worked, and `audit verify` found no problem in 799 blocks | |
| Image | Built in 54 s, and ran under bubblewrap | The page says where to run the script |
| Helm chart | **Failed for a validator after a reconfiguration** | Below |

`kubectl create secret --from-file=keys` silently omits `keys/epochs/`, which holds the current shares. With the chart's configuration and the Secret's files, the validator
exited. Its error advised importing the epoch proofs, which would have left it without shares. With that directory on the epochs volume, it became ready.
The steps now copy the directory, and the error first advises restoring it. They also wait for the pod before they copy, and name the Services and their ports.

The chart was installed on an API server without controllers or a kubelet. So no pod existed, local copies stood in for `kubectl cp`, and `kubectl wait` was checked
against a patched status. `kubectl delete pod`, the Containerfile and a push to a registry were not run.

## Left as it is

Each validator that starts without a start-up cache spawns `nauset aot-cache`, which outlives it. While another installation's training held the cache directory's lock,
four starts left four waiting JVMs of 90 MB each.

## The reference tests

Each of the three `*ReferenceTest` classes failed on a page with one changed or deleted line, and named `scripts/generate-reference`. `MetricsReferenceTest` then passed five
times in five, in 19 to 24 s, at a load average of about 250 to 290.
