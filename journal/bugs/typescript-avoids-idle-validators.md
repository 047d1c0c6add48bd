# A TypeScript gateway refused payments while validators were idle

**Found by** an independent test, whose load needed several validators.

**How it showed.** Without a fault, 18 to 45% of the payments failed with `OVERLOADED`, while one or two validators had nothing queued.

**Cause.** An envelope that waited in an honest validator's queue became late, and another link delivered a later one. That validator was then avoided for 12 to 18 s, whatever it delivered.
The remaining ones stated `OVERLOADED`, which the gateway took for the whole cluster.

**Fix.** A late link is avoided only until its late envelopes are decided. One that has certainly dropped an envelope gets a trial instruction as soon as instructions wait, at first after 1 s and then at doubling intervals.
Its inclusion ends the avoidance, and the gateway does not become overloaded during the first trial.

**Test.** `gateway-credit.test.ts`: "refuses nothing while a validator that was late once is idle".
