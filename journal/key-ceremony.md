# Key ceremony

## Problem

A test cluster's dealer knows both threshold keys, so it can forge checkpoints and predict the beacon. Up to 256 institutions must
create these keys by exchanging files, while f of them cheat or stay away. Every round costs them a deadline and a call, so
rounds matter more than CPU time. A member that only announced its keys must still get its shares.

## Options

Only the chosen protocol was built; the others were rejected on paper.

| Option | Exchanges after the roster | Verdict |
|---|---|---|
| Joint-Feldman with complaints and justifications | Dealings, complaints, justifications, results | A false complaint excludes an honest dealer that misses one deadline. A late member cannot prove that its share is bad |
| Gennaro et al.'s two phases, for a uniform key | At least two more | BLS does not need a uniform key |
| Publicly verifiable encryption of scalar shares | Dealings, results | Best for absent members, but we would have to write chunked encryption and its zero-knowledge proofs ourselves |
| **Joint-Feldman with verifiable complaints** | Dealings, results; results again after a complaint | Chosen |

## Decisions

- **One HPKE key per recipient and dealer.** With one key per recipient, a complaint either discloses all its shares or needs a
  custom proof of decryption. 256 keys cost 8 KiB per announcement, and the library's scheme stays unmodified.
- **One roster per directory.** The keys are indexed by dealer. In a second roster, a key disclosed for a cheater could be an honest
  dealer's. The cost: a wrong roster that members have dealt for needs new directories.
- **Proofs of possession.** At threshold q, a cheater that must satisfy fewer than q checking members can pick its constant term
  as a known key minus the honest sum, and still hand out valid shares. f cheaters and one absent honest member suffice.
- **Checking and computing the result are one step.** The first design had two. A dealer could then replace its dealing between
  them. Now a result names the digests of the dealings whose shares its signer checked.
- **`install` takes the compared digest and follows q signed results**, not the directory's current content. Otherwise any file
  dropped in later would give a late member another genesis. For the same reason an installed member cannot replace its result.
- **Repair.** Plain Joint-Feldman leaves an absent member without a share if a dealer cheated only that member. Its late complaint
  proves the dealer faulty, so the others can disclose that dealer's polynomial. Without the proof, false requests would collect
  every polynomial.
- **Uncompressed commitments, with the subgroup check on the sums.** At 150 members there are 22,650 points, and decoding one
  with both checks takes about 0.12 ms, so 2.7 s per step by arithmetic. That variant was not timed. If a sum fails, the dealings are
  checked one by one.
- **After one false complaint, a member's others are ignored.** Otherwise f members could force f times n share checks on everyone.
- **The genesis digest does not cover the transcript.** If it did, a cheater could split the members with any irrelevant file.

## Results

The timings are in [a separate entry](component-measurements.md#the-key-ceremony). A member's slowest step at 150 members took 3.5 s and 6.7 CPU-seconds;
`init`, which is mostly the JVM's start, took 1.3 s. For those single-step timings the other members' results were signed without
recomputing them. In the whole-ceremony runs, every present member verified and every member installed. The cheating runs cycle
through 14 kinds of misbehaviour.

## What went wrong

- A client that is enrolled after genesis had no way to state its role, and `status` would have presented a gateway's key as a reader's.
  Client configurations now have a `role` key.
- The first process test moved one of four validators, stopped another, and expected a gateway without the new address to submit.
  `submit` needs a quorum to find its next sequence number, so it timed out. The peers needed no change, but every client does;
  the operator's guide says so.

## A share of zero

The last dealer knows the sum of the shares that it has received, and can deal itself the negative. Every check passed, but a genesis file
may not contain the point at infinity, so every `install` failed and nobody was named. Two equal shares fail the same way.

| Option | Verdict |
|---|---|
| Permit such keys in the genesis file | Every verifier would need a special case, and 0.1.0 rejects duplicates |
| Exclude the dealer that did it | It cannot be identified: a colluder can choose another faulty member's share |
| Exclude the share's holder | It may not have dealt, and the dealer can prepare another zero for that exclusion |
| **Exclude the first dealing without which all sums are valid, holders first** | The 2f faulty shares spoil at most 2f sets of dealings, and there are more than q to try. An honest dealer's exclusion is harmless, because q still qualify |

## Weaknesses

- A cheater can force another `verify` pass with each late file, until the members enforce their deadline.
- Repair needs q members with valid shares. With more than f faulty or absent in total, it may be impossible.
- Secret scalars pass through `BigInteger`, which is not constant-time. They are processed offline, a few times.
- The papers' full texts were not at hand: only the abstract of Gurkan et al. and secondary descriptions of the others.
