# Allocation per entry and per unit

**Problem.** On 64 hosts a validator allocated 105 MB/s at 40,000/s and 350 MB/s at 220,000/s, five to seven times what it received. The
young generation is fixed, so that rate sets the number of pauses. SHA-256 had 36% of the Java samples.

All figures below are from a busy machine, so byte counts are reliable and times are not.

## Hashing

A loop over entries of 300 bytes, with the thread's allocated bytes and CPU time per entry; at least three runs each.

| | Merkle tree, bytes | Merkle tree, ns | Decoding and chain link, bytes |
|---|---|---|---|
| Before | 467 | 928 to 1,265 | 230 |
| One output array per thread | 203 | 975 to 1,174 | 182 |
| **And leaves and nodes hashed straight into the tree's array** | 155 | 1,022 to 1,263 | 182 |

**A wrong guess.** The profile gave `i2bBig` 12%, which looked like avoidable work on the result. Neither change saved measurable CPU
time; those samples presumably belong to the compression intrinsic just before it. Less hashing needs a new format that hashes each
payload once. The chain link keeps its temporary writer, because a validator verifies only about a third of the envelopes.

## Units

A simulation of 64 validators for 6 s, whose total includes the simulator's own disks. One run each; the results were identical.

| Change, by itself | Allocated, MB |
|---|---|
| None | 10,543 |
| No iterator in `SlotTable.findValue` | 9,338 |
| No list of all parents for the parent hints | 9,846 |

The log's copy of each unit had 9.3% of a real validator's allocation samples, as much as the received frames. `SplitRecord` removes it.
The control hash's input, 7% of the simulation's samples, and the frames themselves remain.

## Together

Four validators at 20,000/s, each in MB/s between two collections. The last row also includes unrelated commits.

| | Runs |
|---|---|
| Before | 57, 56, 54, 53 |
| One output array per thread | 54, 50, 49, 47 |
| **All changes** | 45, 41, 40, 34; 47, 39, 40, 27 |

**Not changed.** A host's profile gave `TreeMap.exportEntry` in `SequenceRuns` 20% of the allocation, which would be 320 bytes per entry.
The code exports about two map entries of 16 bytes per entry, and only for a gateway with a gap. It was not among the 32 largest sites of a
profile on one machine that left out each thread's first sample. The host's figure is probably a sampling artifact, but was not rechecked.
