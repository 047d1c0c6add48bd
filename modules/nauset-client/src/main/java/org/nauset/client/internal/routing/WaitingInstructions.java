package org.nauset.client.internal.routing;

/**
 * The instructions that a gateway has neither accepted nor refused. They have no sequence number. One is <em>timely</em> for
 * {@link FlowParameters#ADMISSION_MILLIS}, and then <em>overdue</em>.
 */
public interface WaitingInstructions {
    /** For an owner that accepts or refuses each instruction at once. */
    WaitingInstructions NONE = new WaitingInstructions() {
        @Override
        public int getCount() {
            return 0;
        }

        @Override
        public long getCost() {
            return 0;
        }

        @Override
        public long getOldestMillis() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean canAdmit() {
            return false;
        }

        @Override
        public boolean hasTimelyInstruction() {
            return false;
        }

        @Override
        public void admitInstructions(long maxCost) {}
    };

    int getCount();

    long getCost();

    /** The earliest arrival time, or Long.MAX_VALUE if none waits. */
    long getOldestMillis();

    /** True if one waits, and lacks nothing but a link with credit. */
    boolean canAdmit();

    boolean hasTimelyInstruction();

    /** Numbers the next instruction, and those that share its envelope within maxCost, and adds the envelope to the router. */
    void admitInstructions(long maxCost);
}
