# Availability certificates on 64 hosts

Model-written. [Where the time goes](where-the-time-goes.md) has the runs of the first prototype, the failed ones too. That prototype trusts a creator's claim that a quorum holds its payload, so it understates the CPU cost of a safe design.

## Questions

One machine cannot answer these: 64 validators need about 100 cores, and the BLS cost grows with the validator count.

1. What do a threshold certificate's operations cost per validator, in cores and in latency? The design's limit is 0.3 cores.
2. With them, does the prototype still remove the collapse under units of 60 KB to three validators?
3. What happens when 21 validators are silent towards their peers and censor their gateways? No earlier run combined the two.

The smallest cluster for them has 64 four-core validators and 12 eight-core load hosts.
