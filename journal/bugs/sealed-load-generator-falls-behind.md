# The generators of the sealed load fell 41 s behind

**Found by** [the host run of T17](../host-runs-0.5.0.md), which ended with 46,177 payments without an outcome.

**Nothing was dropped.** All of them belonged to the two busiest gateways that left a result. Of these, 19,495 had numbers, and 19,194 of those were in the order when the run was checked, with receipts that the generator had not read.
The others still waited in `submitAsync` when the lab closed their gateways.

**Causes.**

1. One thread sealed all payments of a gateway. The busiest needs 4,130 a second, and the senders took 0.45 ms each on those hosts.
2. That thread held the application's monitor while it sealed, and the gateway's event loop needs the monitor for each receipt. That probably explains the waits of 10 to 33 s for receipts that existed; no thread dump was taken.
3. The 12 load hosts had six cores each, and the late ones used 5.1 to 5.7. A payment cost 1.45 ms, of which opening it was 0.62, and the hosts' other work added 0.2. The load therefore needs 66 cores.

**Fix.** All senders of a sealed load share its arrivals, and seal outside the monitor. The run needs about twice the cores, and a warm-up of 60 s. An application with such a gateway must also call `sealInstruction` on several threads.

**Test.** `ArrivalSourceTest.dividesTheSealedArrivalsOfOneGatewayAmongAllSenders`. No test covers the monitor.
