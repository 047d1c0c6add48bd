# Units just above the floor escaped their sender's window

**Found by** the simulator: seed 9099 violated `bounded_log` on commit `5b68284c`. Later commits changed what that seed does, and the failure was not examined then. An independent test replayed it on that commit.

**How it showed.** A lagging liar delivered full, unstaged units one or two rounds above the floor. A validator logged seven within 0.7 s, where one window permits three.
In a scripted run, one liar got 23 such units into the log within 30 heights. None can be ordered.

**Cause.** A window counts deferred units. When the floor passes a unit, `ConfirmedParents` releases it, because nothing needs its votes any more. Its charge then counted for nothing during 16 heights, and a quarter afterwards.

**Fix.** A unit that is still deferred when the floor passes it keeps its full charge, until that expires `gc_depth` heights after the admission.

**Cost.** An honest peer whose unconfirmed units arrive that late has a full window for as long. Its small units and its staged payloads' units still pass. Not measured.

**Test.** `StagedPayloadsTest.unitsJustAboveTheFloorFillTheirSendersWindow`. Seed 9099 passes on `5b68284c` with this fix.
