# The lab's reconfiguration of separate hosts failed on a busy machine

**Found by** a developer (a model), by repeating the Java tests at a load average of about 110.

**Symptom.** `ClusterRunTest.changesTheMembersOfSeparateHosts` failed in one of three runs. The new member's `host` command ended with
"validatorIndex=4; expected 0 to 3".

**Causes,** all in the lab:

1. A `host` stopped its validator once the order had been still for 5 s after the load, although the change had not completed.
2. `Reconfigurer` could propose before the cluster had activated its protocol version, and competed with that change.
3. It kept every validator that had ever missed a query as absent, so after a slow start too many were absent for ever.
4. The result collector ended with an exception, not a violation, for a validator that had never become a member.

**Fix.** A `host` waits until its validator has retired or entered the scenario's last epoch. `Reconfigurer` waits for the activation,
and counts only the newest query's errors and the members that blocked a cancelled attempt.

**Test limits.** All cases of `ClusterRunTest` had a drain of 240 s. Those that start their own validators now have 60 s. The two whose
parts follow the wall clock keep 240 s, because their JVMs start during the drain on a busy machine.

**Result.** Three copies of the test on two saturated cores, at a load average of 200: before, all three failed. After, two passed. In
the third, the change completed, but the validators needed 135 s to start, and the gateways rightly refused 23 submissions meanwhile.
That case is not fixed.
