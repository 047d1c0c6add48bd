package org.nauset.client.fake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.Polling;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.version.ProtocolRules;

/** Fake validators that order envelopes after a fixed latency, and a client context for them. */
public final class FakeCluster implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    public static final int BLOCK_INTERVAL_MILLIS = 25;

    private final DealtCluster dealt;
    private final Genesis genesis;
    private final SigningContext signingContext;
    private final Bytes unrelatedSignature;
    private final FakeLedger ledger;
    private final SigningKey checkpointKey;
    private final Map<Integer, NetworkAddress> addresses = new HashMap<>();
    private final List<FakeValidator> validators = new ArrayList<>();
    private final ScheduledExecutorService blockTimer = Executors.newSingleThreadScheduledExecutor();
    private final ScheduledFuture<?> blockTask;
    private final List<Gateway> gateways = new ArrayList<>();
    private final ClientContext context;
    private volatile long latencyMillis = 30;
    private volatile int maxBlockEnvelopes = Integer.MAX_VALUE;

    /** Gateway g belongs to member g mod validatorCount. */
    public FakeCluster(int validatorCount, int gatewayCount) throws IOException {
        this(validatorCount, gatewayCount, List.of());
    }

    public FakeCluster(int validatorCount, int gatewayCount, List<Integer> preferredValidators) throws IOException {
        this(validatorCount, gatewayCount, preferredValidators, ProtocolRules.NEWEST_VERSION);
    }

    public FakeCluster(int validatorCount, int gatewayCount, List<Integer> preferredValidators, int protocolVersion)
            throws IOException {
        this(validatorCount, gatewayCount, preferredValidators, protocolVersion, UnaryOperator.identity());
    }

    public FakeCluster(
            int validatorCount,
            int gatewayCount,
            List<Integer> preferredValidators,
            int protocolVersion,
            UnaryOperator<ProtocolParameters> parameterFilter)
            throws IOException {
        dealt = DealtCluster.dealLocalCluster(validatorCount, gatewayCount, new Random(1));
        byte[] scalar = new byte[BlsKeys.SCALAR_SIZE_BYTES];
        Arrays.fill(scalar, (byte) 7);
        checkpointKey = BlsKeys.createSigningKey(scalar);
        unrelatedSignature = Bytes.wrap(checkpointKey.sign(scalar));
        Genesis base = dealt.genesis();
        genesis = new Genesis(
                protocolVersion,
                0,
                true,
                parameterFilter.apply(base.parameters()),
                base.members(),
                base.beaconPublicKey(),
                Bytes.wrap(checkpointKey.getPublicKey()),
                base.initialClients());
        signingContext = genesis.computeSigningContext();
        ledger = new FakeLedger(genesis, checkpointKey);
        for (int index = 0; index < validatorCount; index++) {
            validators.add(new FakeValidator(index, this, createTlsIdentity(index)));
            addresses.put(index, validators.get(index).getAddress());
        }
        context = ClientContext.open(genesis, addresses, preferredValidators, 2);
        blockTask = blockTimer.scheduleAtFixedRate(this::createBlock, 0, BLOCK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    public static Bytes createPayload(long index) {
        return Bytes.wrap(("payment " + index).getBytes(StandardCharsets.UTF_8));
    }

    public static List<Submission> submitPayloads(Gateway gateway, int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> gateway.submit(createPayload(index)))
                .toList();
    }

    public static Outcome waitForOutcome(Submission submission) {
        return ClientException.joinCall(submission.outcome().copy().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }

    public static void assertAllFinal(List<Submission> submissions) {
        assertThat(submissions.stream().map(FakeCluster::waitForOutcome).map(Outcome::status))
                .containsOnly(Outcome.Status.FINAL);
    }

    public static void waitUntil(BooleanSupplier condition) {
        Polling.waitUntil("the condition holds", TIMEOUT, condition);
    }

    public Gateway openGateway(int gatewayIndex) {
        return openGateway(gatewayIndex, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});
    }

    public Gateway openGateway(
            int gatewayIndex, GatewaySettings settings, GatewayStart start, Consumer<Receipt> listener) {
        Gateway gateway = Gateway.open(context, getGatewayCredentials(gatewayIndex), settings, start, listener);
        gateways.add(gateway);
        return gateway;
    }

    /** Opens gateway 0 and submits before any validator answers, because an earlier entry's receipt would change the assigned numbers. */
    public List<Submission> submitBeforeFirstReceipt(GatewayStart start, int count) {
        synchronized (ledger) {
            return submitPayloads(openGateway(0, GatewaySettings.DEFAULTS, start, receipt -> {}), 0, count);
        }
    }

    public Credentials getGatewayCredentials(int gatewayIndex) {
        return Credentials.create(CallerRole.GATEWAY, gatewayIndex % validators.size(), getGatewaySeed(gatewayIndex));
    }

    private byte[] getGatewaySeed(int gatewayIndex) {
        return dealt.clientSeeds().get(gatewayIndex).toByteArray();
    }

    private byte[] getReaderSeed() {
        return dealt.getReaderSeed().toByteArray();
    }

    public Credentials getReaderCredentials() {
        return Credentials.create(CallerRole.READER, 0, getReaderSeed());
    }

    public Credentials getMemberCredentials(int memberIndex) {
        return Credentials.create(
                CallerRole.MEMBER,
                memberIndex,
                dealt.memberSecrets().get(memberIndex).memberSeed().toByteArray());
    }

    public TlsIdentity createTlsIdentity(int validatorIndex) {
        SigningKey key = Ed25519Keys.createSigningKey(
                dealt.memberSecrets().get(validatorIndex).validatorSeed().toByteArray());
        return TlsIdentity.generate(signingContext, validatorIndex, key);
    }

    public ClientContext getContext() {
        return context;
    }

    /** The caller closes it. */
    public ClientContext openContext(Path epochFile) {
        return ClientContext.open(genesis, addresses, List.of(), 1, epochFile);
    }

    /** Writes the files of gateway 0 or the reader into directory, and returns its configuration file. */
    public Path writeConfig(Path directory, CallerRole role, String... extraLines) throws IOException {
        SecretKeyFile.write(
                directory.resolve("client.key"), role == CallerRole.GATEWAY ? getGatewaySeed(0) : getReaderSeed());
        GenesisFile.write(directory.resolve("genesis.json"), genesis);
        List<String> lines = new ArrayList<>(List.of(extraLines));
        lines.addAll(List.of("genesis_file = 'genesis.json'", "member_index = 0", "key_file = 'client.key'"));
        lines.add("role = '" + role.name().toLowerCase(Locale.ROOT) + "'");
        addresses.forEach((index, address) -> lines.add("validator_addresses.%s = '%s'".formatted(index, address)));
        return Files.write(directory.resolve("client.toml"), lines);
    }

    /** The last approvalCount members of the genesis approve. */
    public EpochProof createEpochProof(Proposal proposal, int approvalCount) {
        int epoch = proposal.committee().epoch();
        ControlRecord approved = new StartRecord(proposal, Signatures.NONE);
        for (int index = validators.size() - approvalCount; index < validators.size(); index++) {
            approved = approved.addSignature(
                    new SigningContext(signingContext.clusterId(), epoch - 1),
                    index,
                    getMemberCredentials(index).getKey());
        }
        StartRecord start = (StartRecord) approved;
        List<ControlRecord> records = List.of(start.createReadyRecord(genesis.createEpochKeys()));
        Digest batchDigest = ControlRecord.extendBatchDigest(Digest.ZERO, records);
        BlockHeader header = new BlockHeader(epoch, Digest.ZERO, 0, 0, 0, Digest.ZERO, batchDigest, 0, Digest.ZERO, 0);
        byte[] signature = checkpointKey.sign(Checkpoint.createMessage(signingContext, header.computeDigest()));
        return EpochProof.create(start, Digest.ZERO, records, new Checkpoint(header, Bytes.wrap(signature)));
    }

    /** Starts epoch 1 in the protocol version with sessions. Clients learn of it as they would from a real cluster. */
    public void activateSessionVersion() {
        Proposal proposal = new ProposalBuilder(genesis.createCommittee(), 0)
                .setProtocolVersion(ProtocolRules.SESSION_VERSION)
                .build();
        EpochProof proof = createEpochProof(proposal, validators.size());
        synchronized (ledger) {
            ledger.setFormat(proposal.committee().getWireFormat());
            validators.forEach(validator -> validator.setEpochProofs(proof));
        }
    }

    /** Starts epoch 1, in which the member at toIndex has the former name of the one at fromIndex. */
    public void passName(int fromIndex, int toIndex) {
        Committee committee = genesis.createCommittee();
        Member holder = committee.members().get(fromIndex);
        Proposal proposal = new ProposalBuilder(committee, 0)
                .putMember(SampleChange.renameMember(holder, holder.name() + "-legacy"))
                .putMember(SampleChange.renameMember(committee.members().get(toIndex), holder.name()))
                .build();
        EpochProof proof = createEpochProof(proposal, validators.size());
        validators.forEach(validator -> validator.setEpochProofs(proof));
    }

    /** Opens the gateway's next session as another process would. */
    public SessionId openSession(int gatewayIndex) {
        Digest clientId = getGatewayCredentials(gatewayIndex).getClientId();
        synchronized (ledger) {
            Envelope envelope = Envelope.createOpenSession(clientId, ledger.findClient(clientId).sessionId, 77);
            orderEnvelope(envelope);
            return envelope.decodeOpenedSessionId();
        }
    }

    /** Orders createPayload(sequence) for gateway 0, as another process would. */
    public void orderInstruction(long sequence, Attributes attributes) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V4,
                EntryKind.INSTRUCTION,
                false,
                getGatewayCredentials(0).getClientId());
        orderEnvelope(Envelope.createUnsigned(header, sequence, List.of(createPayload(sequence)), List.of(attributes)));
    }

    /** Orders envelope in a block of its own, also while the cluster is paused, without checking its signature. */
    public void orderEnvelope(Envelope envelope) {
        synchronized (ledger) {
            assertThat(ledger.orderEnvelope(envelope)).isNull();
            validators.forEach(FakeValidator::publishBlocks);
        }
    }

    public FakeLedger getLedger() {
        return ledger;
    }

    public FakeValidator getValidator(int validatorIndex) {
        return validators.get(validatorIndex);
    }

    public List<FakeValidator> getValidators() {
        return validators;
    }

    public void setLatencyMillis(long latencyMillis) {
        this.latencyMillis = latencyMillis;
    }

    /** 0 pauses the cluster. */
    public void setMaxBlockEnvelopes(int maxBlockEnvelopes) {
        this.maxBlockEnvelopes = maxBlockEnvelopes;
    }

    long getLatencyMillis() {
        return latencyMillis;
    }

    SigningContext getSigningContext() {
        return signingContext;
    }

    Bytes getUnrelatedSignature() {
        return unrelatedSignature;
    }

    @Override
    public void close() {
        boolean hasFailed = blockTask.isDone();
        blockTimer.shutdownNow();
        gateways.forEach(Gateway::close);
        context.close();
        validators.forEach(FakeValidator::close);
        assertThat(hasFailed).as("the block timer has thrown").isFalse();
    }

    private void createBlock() {
        synchronized (ledger) {
            if (ledger.createBlock(maxBlockEnvelopes)) {
                validators.forEach(FakeValidator::publishBlocks);
            }
        }
    }
}
