# Headers of a staged payload stalled the consensus thread

**Found by** an independent test. One liar of four, sending 0.35 MB/s to each peer, took the cluster from 20 blocks a second to 0.6, and receipts to a p99 of 26 s.

**Cause.** The liar staged a full payload that had a clock lead, and repeated a header without one. Only a header with a lead was charged for hashing. With a full window, each of those 340-byte messages
made its recipient copy and hash 2.5 MB, to compute the digest without the lead.

**Fix.** A staged payload with a lead is malformed. So a unit has a lead only if its header states one, and that is charged. Honest validators never staged a lead.

**Test.** `StagedPayloadsTest.payloadWithAClockLeadIsMalformed`.
