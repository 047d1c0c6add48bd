# K66: members that ignore credit

**Found by** a developer's run (a model's), in [credit](../credit.md). With half of the heavy members ignoring credit in an overload, the worst 10 s window of all members had a p99 of 23 s,
and no test bounded it.

**Cause.** That window is the ignoring members' own. They sign more than their share, and a signed instruction can only wait. The model now also reports the window of all members that observe credit.

| Model, 64 validators, seed 1: worst p99 in s | Before [the member's debt](reconnecting-gateway-blocks-credit.md) | With it |
|---|---|---|
| Members that observe credit, heavy ones included | 2.50 | 2.36 |
| The worst member within its share | 2.18 | 1.69 |
| All members | 22.4 | 30 or more |
| Lowest final rate, in 1,000/s | 191 | 188 |

**Test.** `CreditModelTest.membersThatIgnoreCreditGainLittle` now holds the first row to 3 s. It passes on the earlier code too.

**What cannot be fixed.** A gateway that signs faster than its share for a time t has a backlog proportional to t. Serving it sooner would take other members' shares.
