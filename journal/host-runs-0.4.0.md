# Release 0.4.0 on 64 hosts

## Questions

One machine cannot answer these. Simulated floods of 64 validators exhaust the heap, and 64 real validators need about 100 cores at the standard load.

1. Do acknowledged parents keep T5's coordinated attacks under 2 s on links of 1 Gbit/s? If not, the fallback must be built.
2. Does credit hold T8, T11 and T12, without making T1, T3 or T5 worse than in 0.3.0?
3. Does forwarding hold T15, without slowing 220,000/s?
4. What do sealing and 64 inbox readers cost (T17)?

The smallest cluster for them has 64 four-core validators and 12 eight-core load hosts, or 18 for overload.
