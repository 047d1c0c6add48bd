package org.nauset.consensus.staging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.Clock;
import org.nauset.protocol.envelope.Envelope;

/** Seven creators, of which 5 and 6 flood. The pool passes 100 bytes per millisecond. */
class PacingStageTest implements Clock {
    private static final int USUAL_BYTES = 10_000;
    private static final int FLOOD_BYTES = 200_000;

    private final PacingStage stage = new PacingStage(
            this,
            7,
            PayloadCost::sizeBytes,
            1000,
            100,
            /* limitsExpensiveRate= */ false,
            (_, completionHandler) -> completionHandler.run(),
            PacedPayload::voteHeld);
    private long nowMillis;

    private static final class Payload implements PacedPayload {
        final int creator;
        final int sizeBytes;
        boolean isExpensive;
        boolean isOpen = true;
        boolean isPassed;

        Payload(int creator, int sizeBytes) {
            this.creator = creator;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public int getCreator() {
            return creator;
        }

        @Override
        public PayloadCost getCost() {
            return new PayloadCost(sizeBytes, 1);
        }

        @Override
        public boolean isExpensive() {
            return isExpensive;
        }

        @Override
        public List<Envelope> loadEnvelopes() {
            return List.of();
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public boolean needsVote() {
            return isOpen && !isPassed;
        }

        @Override
        public void recordVerdict(Verdict verdict) {}

        @Override
        public void voteHeld() {
            isPassed = true;
        }
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Test
    void usualPayloadsPassAtOnceAndAFloodAtTheRateOfThePool() {
        List<Payload> flood = addPayloads(20, FLOOD_BYTES, 5, 6);
        List<Payload> usual = addPayloads(1, USUAL_BYTES, 0, 1, 2, 3, 4);

        runFor(0);
        assertThat(countPassed(usual)).isEqualTo(5);
        assertThat(countPassed(flood)).isZero();
        runFor(10_000);
        assertThat(countPassed(flood)).isEqualTo(5);
    }

    @Test
    void stoppedCreatorsDoNotLowerTheWindows() {
        addPayloads(1, 100, 0, 1);
        List<Payload> usual = addPayloads(1, USUAL_BYTES, 2, 3, 4);

        runFor(0);

        assertThat(countPassed(usual)).isEqualTo(3);
    }

    @Test
    void busyCreatorGetsAnEqualShareOfThePoolBesideAFlood() {
        addPayloads(20, FLOOD_BYTES, 5, 6);
        List<Payload> busy = addPayloads(100, USUAL_BYTES, 0);

        runFor(12_000);

        assertThat(countPassed(busy)).isGreaterThanOrEqualTo(40);
    }

    @Test
    void expensivePayloadsFarAboveTheMedianPassOneAtATime() {
        addPayloads(1, USUAL_BYTES, 0, 1, 2, 3, 4);
        List<Payload> flood = addPayloads(3, FLOOD_BYTES, 6);
        flood.forEach(payload -> payload.isExpensive = true);

        runFor(10_000);
        assertThat(countPassed(flood)).isOne();
        flood.getFirst().isOpen = false;
        stage.releaseCharges();
        runFor(10_000);
        assertThat(countPassed(flood)).isEqualTo(2);
    }

    private List<Payload> addPayloads(int count, int sizeBytes, int... creators) {
        List<Payload> payloads = new ArrayList<>();
        for (int index = 0; index < count * creators.length; index++) {
            payloads.add(new Payload(creators[index % creators.length], sizeBytes));
        }
        payloads.forEach(stage::addPayload);
        return payloads;
    }

    private void runFor(long millis) {
        long endMillis = nowMillis + millis;
        for (long dueMillis = stage.passDuePayloads(); dueMillis <= endMillis; dueMillis = stage.passDuePayloads()) {
            nowMillis = dueMillis;
        }
        nowMillis = endMillis;
    }

    private static long countPassed(List<Payload> payloads) {
        return payloads.stream().filter(payload -> payload.isPassed).count();
    }
}
