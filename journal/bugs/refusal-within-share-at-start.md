# An overload from the start refuses a member within its share (open)

**Found by** `checks/promises/run --check-latency --seed 4091803` on commit `4bb00033`, in `fairness`. The seeds 4091801 and 4091802 passed.

**How it showed.** Four of the light member's 17 gateways refused 438 instructions, between seconds 1 and 18 of a load of over three times the capacity. Its validator was
down from second 13 to 19.

**Cause**, inferred from the record. All 17 had latencies of 3.8 to 5.7 s in second 1, as in [a sudden overload](k15-overload-refusal.md). The four whose first receipts came
latest began to refuse. An overloaded gateway limits its backlog by its recent receipts, so they still refused after their latency had fallen to 1.3 s in second 6.

**Fix.** None was attempted for this case. [The earlier fix](refusal-within-share.md) covers only envelopes that are at most 3 s old.

**Test.** No deterministic one. The model's three seeds of a sudden overload refuse nobody within the share.
