package org.nauset.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.lab.history.GatewayDirectory;
import org.nauset.lab.history.GatewayRecorder;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.OrderRecorder;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.history.UnreceiptedRecorder;
import org.nauset.lab.history.ViolationLog;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.DealtCluster;

/** Feeds the recorders with a correct order of 60 entries, or with a copy that has one defect. */
class HistoryCheckerTest {
    private static final int GATEWAY_COUNT = 3;
    private static final int ENTRY_COUNT = 60;
    private static final int BLOCK_ENTRY_COUNT = 10;
    private static final GatewayDirectory GATEWAYS = new GatewayDirectory(
            DealtCluster.dealLocalCluster(4, GATEWAY_COUNT, new Random(1)).genesis());

    record Instruction(int gatewayIndex, long sequence, byte payloadByte) {
        Bytes getPayload() {
            return Bytes.wrap(new byte[] {payloadByte});
        }
    }

    private static final List<Instruction> SENT = IntStream.range(0, ENTRY_COUNT)
            .mapToObj(i -> new Instruction(i % GATEWAY_COUNT, i / GATEWAY_COUNT, (byte) i))
            .toList();

    static Stream<Named<List<Instruction>>> listDefectiveOrders() {
        return Stream.of(
                Named.of("swapped between gateways", editOrder(order -> Collections.swap(order, 20, 21))),
                Named.of("swapped within a gateway", editOrder(order -> Collections.swap(order, 20, 23))),
                Named.of("lost", editOrder(order -> order.remove(20))),
                Named.of("lost at the end", editOrder(List::removeLast)),
                Named.of("duplicated", editOrder(order -> order.add(30, order.get(20)))),
                Named.of("duplicated at the end", editOrder(order -> order.add(order.get(20)))),
                Named.of("forged payload", editOrder(order -> order.set(0, new Instruction(0, 0, (byte) 99)))),
                Named.of("forged at the end", editOrder(order -> order.add(new Instruction(0, 500, (byte) 1)))));
    }

    @Test
    void acceptsCorrectHistoryWithLaggingValidator() {
        assertThat(checkRun(SENT, List.of(readOrder(0, SENT), readOrder(1, SENT.subList(0, 30)))))
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDefectiveOrders")
    void rejectsDefectInOneValidator(List<Instruction> defectiveOrder) {
        assertThat(checkRun(SENT, List.of(readOrder(0, SENT), readOrder(1, defectiveOrder))))
                .isNotEmpty();
    }

    @ParameterizedTest
    @MethodSource("listDefectiveOrders")
    void rejectsDefectInAllValidators(List<Instruction> defectiveOrder) {
        assertThat(checkRun(SENT, List.of(readOrder(0, defectiveOrder), readOrder(1, defectiveOrder))))
                .isNotEmpty()
                .allMatch(text -> text.startsWith("gateway="));
    }

    @Test
    void rejectsDuplicateAndForgeryThatHaveReceipts() {
        for (Instruction added : List.of(SENT.get(20), new Instruction(0, 500, (byte) 1))) {
            List<Instruction> order = editOrder(instructions -> instructions.add(added));
            assertThat(checkAgreedRun(order, order)).singleElement().asString().contains("already final or was never");
        }
        List<Instruction> altered = editOrder(order -> order.set(0, new Instruction(0, 0, (byte) 99)));
        assertThat(checkAgreedRun(altered, altered)).singleElement().asString().contains("differs from what it sent");
    }

    @Test
    void rejectsReceiptsOutOfOrder() {
        ViolationLog violations = new ViolationLog();
        GatewayRecorder<Instruction> recorder = new GatewayRecorder<>(0, GATEWAYS.getIdentity(0), violations);
        List<Entry> entries = createEntries(SENT);
        for (int position : List.of(0, 3)) {
            recorder.recordSubmission(
                    position / GATEWAY_COUNT, SENT.get(position).getPayload(), SENT.get(position));
        }
        recorder.recordReceipt(entries.get(3).computeLeaf());
        recorder.recordReceipt(entries.get(0).computeLeaf());
        assertThat(violations.getViolations().descriptions()).hasSize(2).allMatch(text -> text.contains("ordinal="));
    }

    @Test
    void acceptsUnfinishedInstructionsWhetherFinalOrNot() {
        assertThat(checkAgreedRun(SENT.subList(0, 40), SENT.subList(0, 50))).isEmpty();
    }

    @Test
    void rejectsALookupThatEndsBeforeTheOrder() {
        assertThat(checkAgreedRun(SENT.subList(0, 40), SENT.subList(0, 50), 49))
                .singleElement()
                .asString()
                .contains("ended at position=49, before endPosition=50");
    }

    @Test
    void rejectsDuplicatedAndAlteredUnfinishedInstructions() {
        List<Instruction> duplicated = editOrder(order -> order.set(59, order.get(56)));
        List<Instruction> altered = editOrder(order -> order.set(59, new Instruction(2, 19, (byte) 0)));
        for (List<Instruction> order : List.of(duplicated, altered)) {
            assertThat(checkAgreedRun(SENT.subList(0, 40), order))
                    .singleElement()
                    .asString()
                    .contains("ordinal=19", "duplicated or forged");
        }
    }

    @Test
    void rejectsMissingAndEmptyParts() {
        RunHistory history = createHistory(SENT, List.of(readOrder(0, SENT), readOrder(1, SENT)));
        List<ShardHistory> shards = history.shards();
        List<ShardHistory> repeatedShards = List.of(shards.getFirst(), shards.getFirst());
        List<OrderDigest> orders = history.orders();
        List<ValidatorReport> reports = history.reports();
        assertThat(List.of(
                        new RunHistory(List.of(), List.of(), orders, List.of(), reports),
                        new RunHistory(repeatedShards, List.of(), orders, List.of(), reports),
                        new RunHistory(shards, List.of(), orders.subList(0, 1), List.of(), reports),
                        new RunHistory(shards, List.of(), List.of(), List.of(), reports),
                        new RunHistory(shards, List.of(), orders, List.of(), reports.subList(0, 1)),
                        createHistory(List.of(), List.of(readOrder(0, List.of()), readOrder(1, List.of())))))
                .allSatisfy(
                        defective -> assertThat(checkHistory(defective, false)).isNotEmpty());
    }

    @Test
    void acceptsMissingBlocksOnlyWithRetentionAndOneCompleteOrder() {
        OrderRecorder recorder = new OrderRecorder(1, GATEWAYS);
        recorder.recordBlock(createEntries(SENT).subList(50, 60));
        OrderDigest suffix = recorder.createDigest(ENTRY_COUNT, 0);
        RunHistory history = createHistory(SENT, List.of(readOrder(0, SENT), suffix));
        assertThat(checkHistory(history, true)).isEmpty();
        assertThat(checkHistory(history, false)).singleElement().asString().contains("entryCount=10");
        assertThat(checkHistory(createHistory(SENT, List.of(readOrder(0, SENT.subList(0, 50)), suffix)), true))
                .singleElement()
                .asString()
                .contains("receipts are unchecked");
    }

    @Test
    void rejectsMutedHonestValidator() {
        RunHistory history = createHistory(SENT, List.of(readOrder(0, SENT), readOrder(1, SENT)));
        List<ValidatorReport> reports = List.of(createReport(0, List.of(1, 3)), createReport(1, List.of(3)));
        assertThat(checkHistory(
                        new RunHistory(history.shards(), List.of(), history.orders(), List.of(), reports), false))
                .containsExactly("validator=0 muted honest validator=1");
    }

    @Test
    void reportsReceiptBeyondEveryOrderAsLostOnlyWithFinalQuorum() {
        List<Instruction> order = SENT.subList(0, ENTRY_COUNT - 1);
        RunHistory history = createHistory(SENT, List.of(readOrder(0, order), readOrder(1, order)));
        ViolationLog violations = new ViolationLog();

        int uncheckedCount = new HistoryChecker(GATEWAY_COUNT, Set.of(0, 1), Set.of(3), false)
                .checkHistory(history, false, violations);

        assertThat(uncheckedCount).isEqualTo(1);
        assertThat(violations.getViolations().count()).isZero();
        assertThat(checkHistory(history, false)).singleElement().asString().contains("a final entry is lost");
    }

    @Test
    void rejectsReaderThatReceivedAnotherOrder() {
        RunHistory history = createHistory(SENT, List.of(readOrder(0, SENT), readOrder(1, SENT)));
        List<ReaderHistory> readers = Stream.of(
                        readOrder(0, SENT.subList(0, 30)),
                        readOrder(1, editOrder(order -> Collections.swap(order, 21, 22))))
                .map(order -> new ReaderHistory(
                        order.validatorIndex(), 0, order.segments().getFirst(), List.of(), order.violations()))
                .toList();
        assertThat(checkHistory(
                        new RunHistory(history.shards(), readers, history.orders(), List.of(), history.reports()),
                        false))
                .containsExactly("reader=1 and validator=0 conflict in the block at position=20");
    }

    @Test
    void acceptsAnUnknownClientOnlyOfAnEnrollingMember() {
        OrderRecorder recorder = new OrderRecorder(0, GATEWAYS);
        Lists.partition(createEntries(SENT), BLOCK_ENTRY_COUNT).forEach(recorder::recordBlock);
        recorder.recordBlock(IntStream.range(0, 2)
                .mapToObj(i -> new Entry(ENTRY_COUNT + i, EntryKind.INSTRUCTION, 2 + i, Digest.ZERO, 0, 0, Bytes.EMPTY))
                .toList());
        assertThat(checkRun(SENT, List.of(recorder.createDigest(0, 0), readOrder(1, SENT))))
                .singleElement()
                .asString()
                .contains("member=2");
    }

    private static List<Instruction> editOrder(Consumer<List<Instruction>> edit) {
        List<Instruction> order = new ArrayList<>(SENT);
        edit.accept(order);
        return order;
    }

    /** Assigns consistent positions and ordinals, as a defective validator would. */
    private static List<Entry> createEntries(List<Instruction> order) {
        long[] nextOrdinals = new long[GATEWAY_COUNT];
        List<Entry> entries = new ArrayList<>();
        for (Instruction instruction : order) {
            ClientIdentity identity = GATEWAYS.getIdentity(instruction.gatewayIndex());
            entries.add(new Entry(
                    entries.size(),
                    EntryKind.INSTRUCTION,
                    identity.memberIndex(),
                    identity.computeId(),
                    nextOrdinals[instruction.gatewayIndex()]++,
                    instruction.sequence(),
                    instruction.getPayload()));
        }
        return entries;
    }

    private static OrderDigest readOrder(int validatorIndex, List<Instruction> order) {
        OrderRecorder recorder = new OrderRecorder(validatorIndex, GATEWAYS);
        Lists.partition(createEntries(order), BLOCK_ENTRY_COUNT).reversed().forEach(recorder::recordBlock);
        return recorder.createDigest(order.size(), 0);
    }

    /** The gateways send SENT and receive a receipt for each element of receipted. */
    private static RunHistory createHistory(List<Instruction> receipted, List<OrderDigest> orders) {
        ViolationLog violations = new ViolationLog();
        List<GatewayRecorder<Instruction>> recorders = IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(i -> new GatewayRecorder<Instruction>(i, GATEWAYS.getIdentity(i), violations))
                .toList();
        SENT.forEach(
                sent -> recorders.get(sent.gatewayIndex()).recordSubmission(sent.sequence(), sent.getPayload(), sent));
        createEntries(receipted)
                .forEach(entry ->
                        recorders.get(GATEWAYS.findIndex(entry.clientId())).recordReceipt(entry.computeLeaf()));
        ShardHistory shard = new ShardHistory(
                "all", recorders.stream().map(GatewayRecorder::createHistory).toList(), violations.getViolations());
        return new RunHistory(
                List.of(shard),
                List.of(),
                orders,
                List.of(),
                List.of(createReport(0, List.of()), createReport(1, List.of())));
    }

    private static ValidatorReport createReport(int validatorIndex, List<Integer> mutedValidators) {
        return new ValidatorReport(validatorIndex, true, 0, 1, List.of(), mutedValidators, List.of(), List.of());
    }

    private static List<String> checkRun(List<Instruction> receipted, List<OrderDigest> orders) {
        return checkHistory(createHistory(receipted, orders), false);
    }

    /** Both validators have order, and its unreceipted entries are read. */
    private static List<String> checkAgreedRun(List<Instruction> receipted, List<Instruction> order) {
        return checkAgreedRun(receipted, order, order.size());
    }

    private static List<String> checkAgreedRun(
            List<Instruction> receipted, List<Instruction> order, int lookupEndPosition) {
        RunHistory history = createHistory(receipted, List.of(readOrder(0, order), readOrder(1, order)));
        UnreceiptedRecorder recorder = new UnreceiptedRecorder(GATEWAYS, history.shards());
        recorder.recordBlock(createEntries(order).subList((int) recorder.getFirstPosition(), lookupEndPosition));
        return checkHistory(
                new RunHistory(
                        history.shards(),
                        List.of(),
                        history.orders(),
                        List.of(recorder.createResult(lookupEndPosition)),
                        history.reports()),
                false);
    }

    private static List<String> checkHistory(RunHistory history, boolean hasRetention) {
        ViolationLog violations = new ViolationLog();
        new HistoryChecker(GATEWAY_COUNT, Set.of(0, 1), Set.of(3), hasRetention)
                .checkHistory(history, true, violations);
        return violations.getViolations().descriptions();
    }
}
