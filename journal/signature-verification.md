# Checking 128,000 signatures a second on four cores

**Problem.** Every validator must know that every ordered instruction is validly signed. One Ed25519 check takes 33 µs on an idle
core and 52 µs on the benchmark hosts. Checking all of them would take 2.1 cores at 40,000/s and 6.7 at 128,000/s.

| Option | Checks per validator at 40,000/s | At 128,000/s | Result |
|---|---|---|---|
| Every validator checks everything | 40,000/s | 128,000/s | By arithmetic; never run on 64 hosts. It remains as `shares_verification = false`. |
| **Shared: f + 2 validators besides the creator check each unit** | 14,400/s, 0.76 cores | 46,000/s, 2.4 cores by arithmetic | Built first. With the other 2 cores that a host needs at that rate, it does not fit. |
| **Shared, and a gateway's consecutive envelopes merge** | 6,300/s, 0.36 cores | 13,500/s, 0.76 cores | Kept |
| Batch verification | | | Not built. No maintained library offers it, and its cofactored equation accepts signatures that the single verifier rejects. |
| A MAC per validator in each envelope | | | Not built. It adds about 500 bytes, and a lying gateway could make validators disagree. |

Figures are medians over 64 hosts, from the validators' counters. The shared row is the baseline commit; the merged row has
other changes too, none of which touches the count of checks.

## Shared verification

A gateway ID commits to its key, so validity is objective and f + 1 attestations include an honest one. Verifiers are the first
f + 2 recently active validators on a ring that starts at the unit's digest. The ring, unlike a fixed set, still yields enough
verifiers when validators disagree about who is alive. Measured: 36% of signatures with all 64 up, which is the assignment of 23 in 64,
and 51% with 21 killed. So attestations nearly always arrive before a unit is ordered, although the first estimate, from the longest
link, was that they often would not.

At first any attestation made a validator active. The lab's flooder attests invented digests, so it stayed in the ring, too few
honest validators were assigned, and every unit was checked after it was ordered: on the path of each receipt.
`VerifierAssignment` now counts a miss against each assigned verifier of such a unit. An absolute limit on misses was rejected
without building, because an overload delays every attestation, and more verifiers would deepen it. The limit is twice the
(f + 1)-th highest count. With 7 of 22 attesting nothing, the test's share of unattested units stays under 15%; by arithmetic it
would otherwise be nearly all.

## Merging

The profile of the baseline showed that the cost is curve arithmetic inside the library. So the only gain left was fewer
checks. Traffic is uneven: by Zipf's law half of a 50 ms round, and two thirds of it at 128,000/s, comes from gateways with several
instructions in that round.

The gateway still signs every instruction, and the validator that accepts it still checks every signature. But the signature covers a
running hash of the gateway's instructions, so the last signature of a run is valid for the whole run, and the validator drops the others.
The result is an ordinary envelope with several payloads; nothing after unit creation changed.

- The first idea kept every signature and skipped the checks of covered ones. That would have stored signatures that nobody checked, so
  a liar could have got a bad one into the log.
- The gain grows with load and with slower rounds: 2.3-fold at 40,000/s and 3.4-fold at 128,000/s. With one instruction per gateway and
  round there is none, and each envelope is 32 bytes longer.
- A heavy gateway that spread its envelopes over validators one by one defeated merging. It now sends runs of 40.
- An envelope is no longer atomic: a lying validator can drop its leading payloads, which the gateway then resends.

## One check per chain at admission

With 3,500 instructions/s per validator, which is 220,000/s on 64, signatures took 0.15 of the client event loops' 0.41 cores. Envelopes of
one request that continue one another are now merged before the check, so only the signature that is stored gets checked.

Four validators on an otherwise idle 32-core machine, 560 independent gateways at 14,000/s, `atlantic`, rounds of 250 ms so that gateways
flush as they do near capacity; three alternating runs, in cores per validator.

| | Client event loops | Process |
|---|---|---|
| One check per envelope | 0.37, 0.36, 0.34 | 0.57, 0.54, 0.51 |
| **One per chain** | 0.27, 0.27, 0.25 | 0.46, 0.44, 0.44 |

## Enrolments in the same batch

A pass could not check an instruction whose gateway was not registered yet, so execution started another pass after each enrolment. A unit
with 256 such pairs gave honest gateways a p99 of 5.5 s. A pass now also uses the keys in the enrolments of all decided batches. An ID
commits to its key, so the verdict is the same whether or not the enrolment turns out valid. Using only the unit's own enrolments was
rejected: colluders could enrol in one unit and submit in the next.

## Changes not made

Simulation of 64 validators on `atlantic` with up to 15 ms per task; 2 s of one seed each.

| Case | Spare verifiers | Signatures checked | Units unattested when ordered | p50, ms |
|---|---|---|---|---|
| Pauses of up to 40 ms | 2 | 35% | 0.16% | 302 |
| | 0 | 32% | 0.62% | 299 |
| 21 frozen | 2 | 58% | 0 | 499 |
| | 0 | 54% | 0 | 499 |

- **No spare verifiers** would save 9% of the checks, about 0.03 cores. The simulator charges nothing for a check after ordering, and without
  spares one slow host would cause it for a third of all units. They stay.
- **A shorter attestation delay** was suspected to matter with exactly q validators alive. It does not: on hosts, checkpoints were 3.0 rounds
  behind without faults and 3.1 with 21 frozen. The rounds themselves took 110 ms in place of 54.
- **Execution and the Merkle tree.** In a profile at 103,000 entries/s on a busy machine, execution took under 0.01 cores. The tree took 0.08,
  nearly all in SHA-256, which only a change of format would reduce.
- **Pairings.** Decompressing shares as they arrive would save 0.65 ms per checkpoint, by the figures in [cryptography](cryptography.md).
