# `/maintenancez` permitted stopping the validator that alone connected the others

**Found by.** Known by reading; an independent tester (a model) of the known bugs showed it on real processes.

**How it showed.** Validator 1 reached only validator 0, which relayed its units and answered 200. Stopping validator 0 stopped
ordering.

**Cause.** The check saw only the own connections.

**Fix.** Each validator asks its peers twice a second for their connections (`SignerQuery`, `SignerReport`; peer version 3). It
omits the signer with the most missing connections until the rest are all connected, and needs q of them. That may miss a larger
set, which gives a needless 503 and never a wrong 200.

**Test.** `MaintenanceTest.validatorThatAloneConnectsAPeerIsNeeded`, which failed without the fix. The reproduction passes.

**Cost.** Four small messages per peer and second. One missing link among exactly q signers now gives 503, although relays would
keep ordering alive. A link between two peers below version 3 is assumed.
