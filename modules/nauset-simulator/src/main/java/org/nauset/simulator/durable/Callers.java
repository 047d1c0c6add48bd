package org.nauset.simulator.durable;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** The programs that pay through one durable gateway. Each repeats its call at any instance until it has a final answer. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback only schedules an event.
final class Callers {
    private static final int MAX_KEY_COUNT = 150;
    private static final int MAX_OPEN_CALL_COUNT = 40;
    private static final long CALL_TIMEOUT_MICROS = 6 * EventScheduler.MICROS_PER_SECOND;

    private final SimulationContext context;
    private final List<SimulatedInstance> instances;
    private final PaymentChecker checker;
    /** The first submission of each key. */
    private final List<Call> submissions = new ArrayList<>();

    private final List<Call> openCalls = new ArrayList<>();

    Callers(SimulationContext context, List<SimulatedInstance> instances, PaymentChecker checker) {
        this.context = context;
        this.instances = instances;
        this.checker = checker;
    }

    /** Submits a new key, or else repeats, reads, cancels or reuses an earlier one, preferably a recent one. */
    void startRandomCall() {
        SeededRandom random = context.random();
        if (openCalls.size() >= MAX_OPEN_CALL_COUNT) {
            return;
        }
        if (submissions.isEmpty() || (submissions.size() < MAX_KEY_COUNT && random.drawBoolean(0.4))) {
            submitNewKey();
            return;
        }
        Call first = submissions.get(submissions.size() - (int) random.drawLogUniform(1, submissions.size() + 1L));
        startCall(
                switch (random.nextInt(7)) {
                    case 0 -> new Call(Request.Kind.FIND, first.key(), Bytes.EMPTY, null);
                    case 1 -> new Call(Request.Kind.CANCEL, first.key(), Bytes.EMPTY, null);
                    case 2 -> new Call(Request.Kind.SUBMIT, first.key(), drawPayload(), first.deadline());
                    default -> first;
                });
    }

    /** Any key that the gateway has wrongly forgotten then gets a second entry. */
    void repeatAllKeys() {
        submissions.forEach(this::startCall);
        submitNewKey();
    }

    @Nullable
    Call findOpenCall() {
        return openCalls.isEmpty() ? null : openCalls.getFirst();
    }

    private void submitNewKey() {
        Instant deadline = context.random().drawBoolean(0.85)
                ? null
                : Instant.ofEpochMilli(ClusterKeys.GENESIS_TIMESTAMP_MILLIS
                        + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI
                        + context.random().nextLong(-500, 1500));
        submissions.add(new Call(Request.Kind.SUBMIT, "key-" + submissions.size(), drawPayload(), deadline));
        startCall(submissions.getLast());
    }

    /** Many keys share a payload, which must identify none of them. */
    private Bytes drawPayload() {
        return context.random().nextBoolean()
                ? Bytes.wrap(new byte[] {(byte) context.random().nextInt(2)})
                : context.random().drawBytes(context.random().nextInt(1, 17));
    }

    private void startCall(Call call) {
        openCalls.add(call);
        new Attempt(call).sendRequest();
    }

    /** One request and its answer. */
    private final class Attempt {
        private final Call call;
        private final boolean wasAccepted;
        private final int entryCount;
        private boolean hasEnded;

        Attempt(Call call) {
            this.call = call;
            wasAccepted = checker.isAccepted(call.key());
            entryCount = checker.countEntries(call.key());
        }

        void sendRequest() {
            SeededRandom random = context.random();
            List<SimulatedInstance> holders =
                    instances.stream().filter(SimulatedInstance::holdsJournal).toList();
            Request request = random.drawElement(holders.isEmpty() || random.drawBoolean(0.1) ? instances : holders)
                    .sendRequest(call);
            if (request == null) {
                endAttempt(/* isFinal= */ false);
                return;
            }
            checker.recordCall(call, request.requestDigest());
            context.scheduler().scheduleAfter(CALL_TIMEOUT_MICROS, () -> endAttempt(/* isFinal= */ false));
            awaitAnswer(request.reply(), this::handleSubmission);
        }

        private void handleSubmission(DurableSubmission submission) {
            if (!submission.outcome().isDone()) {
                checker.recordAcceptance(call);
                if (context.random().drawBoolean(0.1)) {
                    // This caller relies on the gateway to continue by itself.
                    endAttempt(/* isFinal= */ true);
                }
            }
            awaitAnswer(submission.outcome(), outcome -> {
                checker.checkOutcome(call, outcome);
                endAttempt(/* isFinal= */ true);
            });
        }

        /** Late answers are checked too. A violation that was thrown inside the future's callback would be lost. */
        private <T> void awaitAnswer(CompletableFuture<T> future, Consumer<T> handler) {
            future.whenComplete((result, refusal) -> context.scheduler().scheduleAfter(0, () -> {
                if (refusal == null) {
                    handler.accept(result);
                } else {
                    endAttempt(checker.checkRefusal(call, refusal, wasAccepted, entryCount));
                }
            }));
        }

        private void endAttempt(boolean isFinal) {
            if (hasEnded) {
                return;
            }
            hasEnded = true;
            if (isFinal) {
                openCalls.remove(call);
            } else {
                context.scheduler()
                        .scheduleAfter(
                                context.random().nextLong(50_000, 800_000), () -> new Attempt(call).sendRequest());
            }
        }
    }
}
