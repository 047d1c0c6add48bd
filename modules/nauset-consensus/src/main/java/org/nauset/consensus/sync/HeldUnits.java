package org.nauset.consensus.sync;

/** What a catch-up needs to know about the units that have arrived. */
public interface HeldUnits {
    /** Of a process without a DAG. */
    HeldUnits NONE = new HeldUnits() {
        @Override
        public long findDecidableHeight(long firstHeight, long lastHeight) {
            return lastHeight + 1;
        }

        @Override
        public void retainUnits(long clusterHeight, long snapshotHeight) {}

        @Override
        public boolean hasAdmittedRound(long round) {
            return false;
        }

        @Override
        public boolean hasOverflowedAbove(long round) {
            return false;
        }
    };

    /** The lowest height from firstHeight to lastHeight that the held units decide, or lastHeight + 1. */
    long findDecidableHeight(long firstHeight, long lastHeight);

    /** @param snapshotHeight the height from which this validator expects to decide, or 0 if it will skip nothing */
    void retainUnits(long clusterHeight, long snapshotHeight);

    /** True if the DAG has a quorum of round. */
    boolean hasAdmittedRound(long round);

    /** True if a unit above round was dropped for lack of memory. */
    boolean hasOverflowedAbove(long round);
}
