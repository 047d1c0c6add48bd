package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Genesis;

/**
 * Signs peers' alerts with the checkpoint share. It signs few alerts per sender and forker, which bounds the admissible
 * variants of a unit.
 */
final class AlertSigner {
    /**
     * Per sender and forker. An honest sender needs at most two, and another after it has lost its disk.
     * More than half of the honest validators sign each certificate, so a lying
     * sender obtains fewer than twice this many.
     */
    private static final int MAX_SIGNED_ALERTS = 3;

    private static final String KEY_PREFIX = "alert-choice/";

    /** The persisted decision to sign one alert. */
    private record Choice(int sender, Digest alertDigest, BitSet forkers) {
        static Choice read(ByteReader reader) {
            return new Choice(
                    reader.readUnsignedShort(),
                    reader.readDigest(),
                    reader.readBitSet("forkers", Genesis.MAX_VALIDATOR_COUNT));
        }

        Bytes encode() {
            return new ByteWriter()
                    .writeUnsignedShort(sender)
                    .writeDigest(alertDigest)
                    .writeBitSet(forkers)
                    .toBytes();
        }
    }

    private final CoreContext context;
    private final UnitGraph graph;
    private final ForkRegistry forks;

    /** By sender and forker. */
    private final int[][] choiceCounts;

    /** By sender and forker, the variants beyond one per round that have been signed since the start. */
    private final int[][] extraVariantCounts;
    /** What the {@link VariantQuota} of an honest sender admits. */
    private final int maxExtraVariantCount;

    private final Set<Digest> chosenAlerts = new HashSet<>();

    /** By alert. A share is empty until its choice is durable and it has been computed. */
    private final Map<Digest, Bytes> shares = new HashMap<>();

    AlertSigner(CoreContext context, UnitGraph graph, ForkRegistry forks) {
        this.context = context;
        this.graph = graph;
        this.forks = forks;
        extraVariantCounts = new int[context.getValidatorCount()][context.getValidatorCount()];
        maxExtraVariantCount = VariantQuota.UNITS_PER_PEER * context.getValidatorCount();
        choiceCounts = new int[context.getValidatorCount()][context.getValidatorCount()];
    }

    public void loadRecords(Map<String, Bytes> safetyRecords) {
        safetyRecords.forEach((key, value) -> {
            if (key.startsWith(KEY_PREFIX)) {
                countChoice(ByteReader.decode(value, Choice::read));
            }
        });
    }

    public void handleAlert(int peer, Alert alert) {
        BitSet forkers = alert.collectForkers();
        if (alert.sender() != peer || !isAcceptable(alert, forkers)) {
            return;
        }
        Digest digest = alert.computeDigest();
        if (!chosenAlerts.contains(digest)) {
            int[] variantCounts = extraVariantCounts[peer].clone();
            alert.listExtraVariants().forEach(variant -> variantCounts[variant.creator()]++);
            if (forkers.stream()
                    .anyMatch(forker -> choiceCounts[peer][forker] >= MAX_SIGNED_ALERTS
                            || variantCounts[forker] > maxExtraVariantCount)) {
                return;
            }
            extraVariantCounts[peer] = variantCounts;
            Choice choice = new Choice(peer, digest, forkers);
            countChoice(choice);
            context.ports().store().putSafetyRecord(KEY_PREFIX + digest, choice.encode());
        }
        Bytes share = shares.putIfAbsent(digest, Bytes.EMPTY);
        if (share == null) {
            // Sending the share before the choice is durable would permit a further choice after a restart.
            context.ports().store().requestSync(() -> sendShare(peer, digest));
        } else if (!share.isEmpty()) {
            context.ports().network().send(peer, new AlertShare(digest, share));
        }
    }

    /** The round limits keep a lying sender from obtaining a long or lasting certificate. */
    private boolean isAcceptable(Alert alert, BitSet forkers) {
        long roundCount = graph.getCeiling()
                - graph.getCertifiedHeight()
                + context.cluster().getParameters().gcDepth();
        return forkers.stream().allMatch(forks::isMuted)
                && alert.getHighestRound() <= graph.getCeiling()
                && alert.units().size() <= (roundCount + maxExtraVariantCount) * forkers.cardinality();
    }

    private void countChoice(Choice choice) {
        chosenAlerts.add(choice.alertDigest());
        choice.forkers().stream().forEach(forker -> choiceCounts[choice.sender()][forker]++);
    }

    private void sendShare(int sender, Digest digest) {
        byte[] message = Alert.createSignedMessage(context.cluster().getEpochSigningContext(), digest);
        context.ports()
                .tasks()
                .runTask(
                        TaskRunner.Priority.CRITICAL,
                        () -> Bytes.wrap(context.keys().checkpointShareKey().sign(message)),
                        share -> {
                            shares.put(digest, share);
                            context.ports().network().send(sender, new AlertShare(digest, share));
                        });
    }
}
