package org.nauset.observer;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochProofReply;
import org.nauset.consensus.message.EpochProofRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.peer.ObserverTransport;
import org.nauset.validator.peer.PeerInputHandler;

/**
 * An observer's links to the validators of the newest epoch that its client context has verified. That context fetches the epoch
 * proofs, which it needs for TLS, so this class answers the core's requests for proofs itself.
 */
final class ValidatorLinks implements ObserverTransport {
    private static final long STEP_INTERVAL_MILLIS = 100;

    private final ValidatorLink.Ports ports;
    private final Runnable onInput;

    /** By member index. Only the event loop changes it. */
    private final Map<Integer, ValidatorLink> links = new ConcurrentSkipListMap<>();

    /** Each link has at most one element, so the links take turns. */
    private final Queue<ValidatorLink.Input> inputs = new ConcurrentLinkedQueue<>();

    private volatile long removedLinkBytes;
    private volatile boolean isClosed;

    /** @param readers in order of preference */
    ValidatorLinks(
            ClientContext context,
            List<Credentials> readers,
            Function<Bytes, VerifiedMessage> frameVerifier,
            Runnable onInput) {
        this.onInput = onInput;
        ports = new ValidatorLink.Ports(context, context.selectEventLoop(), readers, frameVerifier, this::addInput);
    }

    @Override
    public void start() {
        ports.eventLoop().execute(this::runStep);
    }

    @Override
    public void close() {
        isClosed = true;
        ports.eventLoop()
                .submit(() -> links.values().forEach(ValidatorLink::closeStream))
                .awaitUninterruptibly();
    }

    /** Drops everything but requests, because validators take nothing else from an observer. */
    @Override
    public void sendEncoded(int memberIndex, PeerMessage message, Bytes encoded) {
        ValidatorLink link = links.get(memberIndex);
        if (message instanceof EpochProofRequest request) {
            supplyProof(memberIndex, request.epoch());
        } else if (link != null && (message instanceof BlockRequest || message instanceof SnapshotRequest)) {
            ports.eventLoop().execute(() -> link.sendRequest(encoded));
        }
    }

    @Override
    public void multicast(BitSet memberIndexes, PeerMessage message, Bytes encoded) {
        memberIndexes.stream().forEach(memberIndex -> sendEncoded(memberIndex, message, encoded));
    }

    @Override
    public void flushFrames() {}

    @Override
    public boolean hasInput() {
        return !inputs.isEmpty();
    }

    @Override
    public void pollInputs(PeerInputHandler handler, int maxLiveMessageCount, int maxBulkMessageCount) {
        int bulkCount = 0;
        ValidatorLink.Input input;
        for (int count = 0;
                count < maxLiveMessageCount && bulkCount < maxBulkMessageCount && (input = inputs.poll()) != null;
                count++) {
            bulkCount += input.message().getMessage().getType().isBulk() ? 1 : 0;
            if (input.isNewConnection()) {
                handler.handlePeerConnected(input.memberIndex());
            }
            handler.handleMessage(input.memberIndex(), input.message());
            input.onDelivered().run();
        }
    }

    @Override
    public boolean isConnected(int memberIndex) {
        ValidatorLink link = links.get(memberIndex);
        return link != null && link.isConnected();
    }

    @Override
    public boolean isAdvancing(int memberIndex) {
        ValidatorLink link = links.get(memberIndex);
        return link != null && link.isAdvancing();
    }

    @Override
    public String describeLinks() {
        List<ClientException> errors = links.values().stream()
                .flatMap(link -> Stream.ofNullable(link.getLastError()))
                .toList();
        List<ErrorCode> codes = errors.stream().map(ClientException::getCode).toList();
        return "connectedCount=%s of validatorCount=%s%s"
                .formatted(
                        links.values().stream()
                                .filter(ValidatorLink::isConnected)
                                .count(),
                        links.size(),
                        errors.stream()
                                .max(Comparator.comparingInt(error -> Collections.frequency(codes, error.getCode())))
                                .map(error -> " (" + error.getMessage() + ")")
                                .orElse(""));
    }

    @Override
    public long getReceivedBytes() {
        return removedLinkBytes
                + links.values().stream()
                        .mapToLong(ValidatorLink::getReceivedBytes)
                        .sum();
    }

    @Override
    public long getReceivedBulkBytes(int memberIndex) {
        ValidatorLink link = links.get(memberIndex);
        return link == null ? 0 : link.getReceivedBytes();
    }

    @Override
    public long getSendCapacityBytes(int memberIndex) {
        return isConnected(memberIndex) ? PeerMessage.MAX_FRAME_BYTES : 0;
    }

    /** An earlier release refuses the stream. */
    @Override
    public PeerVersion getPeerVersion(int memberIndex) {
        return PeerVersion.NEWEST;
    }

    /** The core's peers include joining and retired validators, which serve no client. */
    @Override
    public void setPeers(PeerSet peers) {}

    @Override
    public void mutePeer(int memberIndex, Bytes refusalFrame) {
        throw new IllegalStateException(
                "an observer receives no units, so it cannot prove a fork of memberIndex=" + memberIndex);
    }

    @Override
    public void unmutePeer(int memberIndex) {
        throw new IllegalStateException("memberIndex=" + memberIndex + " is not muted");
    }

    @SuppressWarnings({"FutureReturnValueIgnored", "NonAtomicVolatileUpdate"}) // Only the event loop runs it.
    private void runStep() {
        if (isClosed) {
            return;
        }
        ports.eventLoop().schedule(this::runStep, STEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        Committee committee = ports.context().getCommittee();
        links.forEach((memberIndex, link) -> {
            if (committee.findRecipient(memberIndex) == null) {
                link.closeStream();
                links.remove(memberIndex);
                removedLinkBytes += link.getReceivedBytes();
            }
        });
        for (Member member : committee.listRecipients()) {
            links.computeIfAbsent(member.memberIndex(), _ -> new ValidatorLink(member, ports))
                    .runStep(member);
        }
        long clusterHeight = links.values().stream()
                .map(ValidatorLink::getClaimedHeight)
                .sorted(Comparator.reverseOrder())
                .skip(committee.getFaultBound())
                .findFirst()
                .orElse(0L);
        links.values().forEach(link -> link.recordClusterHeight(clusterHeight));
    }

    /** The core repeats its request until the context has the proof. */
    private void supplyProof(int memberIndex, int epoch) {
        List<EpochProof> proofs = ports.context().getEpochChain().getProofs();
        if (epoch <= proofs.size()) {
            VerifiedMessage reply = ports.frameVerifier().apply(new EpochProofReply(proofs.get(epoch - 1)).encode());
            addInput(new ValidatorLink.Input(memberIndex, reply, false, () -> {}));
        }
    }

    private void addInput(ValidatorLink.Input input) {
        inputs.add(input);
        onInput.run();
    }
}
