package org.nauset.protocol.sealing;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;

/** Prints the thread CPU time of sealing and opening. The argument is a new directory for the keys. */
public final class SealingBenchmark {
    private static final long MEASUREMENT_NANOS = 1_000_000_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private SealingBenchmark() {}

    public static void main(String[] arguments) {
        Keyring keyring = Keyring.openOrCreate(Path.of(arguments[0]));
        KeyDirectory directory = KeyDirectory.EMPTY.withPublications(IntStream.range(0, 9)
                .mapToObj(memberIndex -> new KeyPublication(memberIndex, keyring.createKey(), false))
                .toList());
        for (int roundIndex = 0; roundIndex < 3; roundIndex++) {
            measureCase(keyring, directory, 1, 300);
            measureCase(keyring, directory, 1, 32_000);
            measureCase(keyring, directory, 8, 300);
        }
    }

    private static void measureCase(Keyring keyring, KeyDirectory directory, int recipientCount, int payloadBytes) {
        List<Integer> recipients =
                IntStream.rangeClosed(1, recipientCount).boxed().toList();
        Bytes plaintext = Bytes.wrap(new byte[payloadBytes]);
        PayloadSealer sealer = new PayloadSealer(Digest.ZERO, Digest.ZERO, 0, true);
        PayloadSealer coldSealer = new PayloadSealer(Digest.ZERO, Digest.ZERO, 0);
        PayloadOpener opener = new PayloadOpener(Digest.ZERO, keyring);
        PayloadOpener coldOpener = new PayloadOpener(Digest.ZERO, keyring, 0);
        SealedPayload sealed = sealer.sealPayload(directory, recipients, plaintext);
        Entry entry = new Entry(
                WireFormat.V4, 0, EntryKind.INSTRUCTION, 0, Digest.ZERO, 0, 0, sealed.payload(), sealed.attributes());
        int sealedBytes = sealed.payload().getLength();
        System.out.printf(
                Locale.ROOT,
                "recipients=%d payload_bytes=%d seal_us=%.2f open_us=%.2f first_seal_us=%.0f first_open_us=%.0f%n",
                recipientCount,
                payloadBytes,
                measureMicros(
                        () -> sealer.sealPayload(directory, recipients, plaintext)
                                .payload(),
                        sealedBytes),
                measureMicros(() -> opener.openEntry(entry, directory).plaintext(), payloadBytes),
                measureMicros(
                        () -> coldSealer
                                .sealPayload(directory, recipients, plaintext)
                                .payload(),
                        sealedBytes),
                measureMicros(() -> coldOpener.openEntry(entry, directory).plaintext(), payloadBytes));
    }

    private static double measureMicros(Supplier<Bytes> operation, int expectedBytes) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        long count = 0;
        do {
            for (int index = 0; index < 100; index++, count++) {
                if (operation.get().getLength() != expectedBytes) {
                    throw new IllegalStateException("a result does not have expectedBytes=" + expectedBytes);
                }
            }
        } while (THREADS.getCurrentThreadCpuTime() - startNanos < MEASUREMENT_NANOS);
        return (THREADS.getCurrentThreadCpuTime() - startNanos) / 1000.0 / count;
    }
}
