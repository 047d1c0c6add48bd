# A withheld chain stopped the ordering without causing a demand

**Found by** an independent test. One liar of four stopped the cluster for 18 s at a time, as often as it liked. Release 0.4.0 had a p99 of 244 ms beside that liar.

**Cause.** It sent one validator 22 full units below its own newest one. Each passed that validator's pacer, and none was linked, so none was relayed. One later link then made every peer fetch them all,
[one per request](hidden-chain-stopped-ordering.md). Relays of units over four rounds old counted towards no demand.

**Fix.** An honest unit links its creator's previous one, so a payload that the newest unit leaves behind causes a demand at once, and needs votes. Relays of old units count too, unless they are certified.

The first version of this fix asked whether the earlier unit was marked as certified, which a snapshot does not do. On hosts, a validator that had installed one then demanded staging without any liar.

A proper chain that cannot be linked yet needed [a further rule](skipped-units-stopped-ordering.md).

**Tests.** `StagingDemandTest.payloadThatItsCreatorsNewestUnitDoesNotLinkCausesADemand` and `validatorThatInstallsASnapshotCausesNoDemand`. The test's own script then had a p99 of 245 ms.
