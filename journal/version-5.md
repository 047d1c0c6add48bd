# Protocol version 5 beside release 0.4.0

**Problem.** Staged payloads and several fixes needed new rules, and each activation costs a consortium one coordinated change. Clients of 0.4.0 must keep working through it.

| Change | Needs | Entry |
|---|---|---|
| Final signing claims | Peer version 5 | [returning-first-site-forks](bugs/returning-first-site-forks.md) |
| One process per member | Peer version 5 | [copied-disk-signs-twice](bugs/copied-disk-signs-twice.md) |
| Checked sessions | Protocol version 5 | [memory-snapshot-pays-twice](bugs/memory-snapshot-pays-twice.md) |
| Revoking a TLS key | Not built; a version would not help | [k26-stolen-tls-key](bugs/k26-stolen-tls-key.md) |
| Hiding committees from a revoked gateway | Not built; no format can | [revoked-key-reads-epochs](bugs/revoked-key-reads-epochs.md) |

| Question | Choice and reason |
|---|---|
| Which clients are outdated | Those below version 4. Comparing with the newest version would have warned of every client of 0.4.0, although none breaks |
| Whether version 3 still votes | Yes, so a cluster of 0.3.0 needs one upgrade and one activation. The upgrade checks from 0.1.0 and 0.3.0 go straight to version 5 |
| The seeds | 80% start in version 5, 13% in version 4 and 7% in version 3. Validators of the last two begin with that version's peer version |
| A new cluster and Java clients of 0.4.0 | They refuse its genesis file, which names version 5. Starting in version 4 would cost every new cluster an activation |

## The upgrade check

`scripts/test-upgrade --from-release 0.4.0` activates version 5 with one of four validators down, and kills the others before the last approval and after it. Two `submit` processes, a reader and an HTTP gateway of 0.4.0 run throughout.

**A wrong guess.** The check first expected that a validator of 0.4.0 which has missed the activation exits. It never learns of the epoch, because its peers ignore its messages, and it stays in the phase `STARTING`.
Only one that already has the proof exits.

With staged payloads and checked sessions, it passed with 81,964 payments, in 23 minutes on two cores.
