package org.nauset.simulator.crypto;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dealing.PolynomialPair;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Committee;

/** Replaces the last genesis validator's dealings in a {@link ResharingCluster}, and collects their acknowledgements. */
final class LyingDealer {
    final int index;

    /** The polynomials to send to each recipient; null withholds the dealing. */
    IntFunction<@Nullable PolynomialPair> selector = _ -> null;

    /** Added to each recipient's share index. */
    int shareIndexOffset;

    /** The checkpoint values that the other dealers have sent to this one, by dealer. Only for the FAST suite. */
    final Map<Integer, byte[]> receivedValues = new TreeMap<>();

    private final ResharingCluster cluster;
    private final SharingScheme scheme;
    private final byte[] dealingContext;
    private final Map<Integer, Bytes> encryptionKeys = new HashMap<>();
    private final Map<Integer, Set<Bytes>> acknowledgements = new TreeMap<>();

    /** Call after the start record of a refresh. */
    LyingDealer(ResharingCluster cluster) {
        this.cluster = cluster;
        index = cluster.nodes.size() - 1;
        scheme = cluster.schemes.getSharingScheme();
        dealingContext = cluster.epoch
                .getSigningContext()
                .createMessage(
                        Domain.DEALING,
                        new ByteWriter()
                                .writeDigest(cluster.state.getStart().computeStatementDigest())
                                .writeUnsignedShort(index)
                                .toBytes());
        cluster.interceptor = this::interceptMessage;
    }

    /** Random valid polynomials. */
    PolynomialPair generatePolynomials() {
        Committee committee = cluster.epoch.committee();
        return new PolynomialPair(
                generatePolynomial(committee.getFaultBound() + 1),
                generatePolynomial(committee.getQuorumSize())
                        .withSecret(cluster.keys
                                .genesisShares()
                                .get(index)
                                .checkpointShare()
                                .toByteArray()));
    }

    SecretPolynomial generatePolynomial(int threshold) {
        return SecretPolynomial.derivePolynomial(
                scheme.getGroupOrder(), threshold, cluster.random.drawBytes(32).toByteArray());
    }

    /** Has the own signature and all valid acknowledgements. */
    ControlRecord createRecord(PolynomialPair polynomials) {
        ControlRecord statement = cluster.state
                .getStart()
                .createDealingRecord(
                        index,
                        polynomials.computeCommitments(scheme, dealingContext).computeDigest());
        SigningContext context = cluster.epoch.getSigningContext();
        ControlRecord record = statement;
        for (ResharingCluster.Node node : cluster.nodes) {
            if (node.index == index
                    || acknowledgements
                            .getOrDefault(node.index, Set.of())
                            .contains(statement.computeSignature(context, node.validatorKey))) {
                record = record.addSignature(context, node.index, node.validatorKey);
            }
        }
        return record;
    }

    /** Lets the liar's own driver combine polynomials, so that it signs the ready record. */
    void storeOwnDealing(PolynomialPair polynomials) {
        ResharingCluster.Node node = cluster.nodes.get(index);
        node.store.writeSecret(
                "epoch-1-attempt-1-dealing-" + index,
                encodeDealing(polynomials, polynomials.computeShares(index).encode()));
        node.restartProcess();
    }

    private Bytes encodeDealing(PolynomialPair polynomials, Bytes shares) {
        return new ByteWriter()
                .writeFixedBytes(
                        polynomials.computeCommitments(scheme, dealingContext).encode())
                .writeFixedBytes(shares)
                .toBytes();
    }

    private @Nullable ResharingMessage interceptMessage(int senderIndex, int receiverIndex, ResharingMessage message) {
        Bytes body = message.body();
        if (receiverIndex == index) {
            switch (message.kind()) {
                case REQUEST -> encryptionKeys.put(senderIndex, body.slice(0, HpkeKeys.PUBLIC_KEY_SIZE_BYTES));
                case DEALING ->
                    receivedValues.put(
                            senderIndex, body.slice(body.getLength() - 32, 32).toByteArray());
                case ACKNOWLEDGEMENT, READY, RECORD ->
                    acknowledgements
                            .computeIfAbsent(senderIndex, _ -> new HashSet<>())
                            .add(body);
            }
        }
        if (senderIndex != index || message.kind() != ResharingMessage.Kind.DEALING) {
            return message;
        }
        PolynomialPair polynomials = selector.apply(receiverIndex);
        if (polynomials == null) {
            return null;
        }
        Bytes encryptedShares = polynomials
                .computeShares(receiverIndex + shareIndexOffset)
                .encryptShares(scheme, encryptionKeys.get(receiverIndex), dealingContext);
        return new ResharingMessage(
                message.epoch(), message.counter(), message.kind(), encodeDealing(polynomials, encryptedShares));
    }
}
