package org.nauset.client.sealing;

import io.grpc.ClientCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QueryRunner;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.version.ProtocolRules;

/** Publishes a member's encryption keys. A private key is durable before its public key is signed. Calls block. Thread-safe. */
public final class KeyPublisher {
    /** @param directoryVersion the lowest one that has the key */
    public record PublishedKey(KeyPublication publication, int directoryVersion) {}

    /** A validator gets a few times the usual latency to make the publication final, before others are asked too. */
    private static final QuerySchedule SCHEDULE = new QuerySchedule(2000, QuerySchedule.NEVER, 100, 1);

    private final ClientContext context;
    private final Credentials credentials;
    private final int memberIndex;

    /** Calls fail with NOT_ENROLLED unless credentials hold the member key of the current epoch. */
    public KeyPublisher(ClientContext context, Credentials credentials) {
        credentials.checkRole(CallerRole.MEMBER);
        this.context = context;
        this.credentials = credentials;
        memberIndex = credentials.getCaller().memberIndex();
    }

    /**
     * Publishes the keyring's unpublished key, or else a new one. So each successful call rotates the member's key.
     *
     * @param retiresPrevious if true, instructions that are sealed for an earlier key become undeliverable
     * @throws ClientException MALFORMED if the keyring has several unpublished keys, any at a retirement, or one that only
     *     another member has published; REGISTRY_FULL after 64 keys in one epoch; or UNAVAILABLE, whose message names a key that may still become final
     */
    public PublishedKey publishKey(Keyring keyring, boolean retiresPrevious, Duration timeout) {
        long startNanos = System.nanoTime();
        KeyDirectory directory = confirmDirectory(timeout);
        List<Bytes> unpublishedKeys = new ArrayList<>(keyring.listPublicKeys());
        listOwnKeys(directory)
                .forEach(key -> unpublishedKeys.remove(key.publication().publicKey()));
        for (KeyPublication publication : directory.getPublications()) {
            // A publication proves no possession, so it may be either that member's key or its copy of a pending one.
            if (unpublishedKeys.contains(publication.publicKey())) {
                throw new ClientException(
                        ErrorCode.MALFORMED,
                        "the keyring has publicKey=%s, which only memberIndex=%s has published; name the key to publish with --public-key"
                                .formatted(publication.publicKey().toHex(), publication.memberIndex()));
            }
        }
        if (unpublishedKeys.size() > 1) {
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "the keyring has the unpublished publicKeys=%s; select one with --public-key"
                            .formatted(
                                    unpublishedKeys.stream().map(Bytes::toHex).toList()));
        }
        if (retiresPrevious && !unpublishedKeys.isEmpty()) {
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "the keyring's unpublished publicKey="
                            + unpublishedKeys.get(0).toHex()
                            + " may be stolen with the previous one; name it, or a key from nauset member create-key, with --public-key");
        }
        Bytes publicKey = unpublishedKeys.isEmpty() ? keyring.createKey() : unpublishedKeys.get(0);
        return submitPublication(
                directory,
                new KeyPublication(memberIndex, publicKey, retiresPrevious),
                timeout.minusNanos(System.nanoTime() - startNanos));
    }

    /**
     * Makes publicKey the member's newest key, unless it is that already. Safe to repeat.
     *
     * @throws ClientException like {@link #publishKey(Keyring, boolean, Duration)}, or MALFORMED if the keyring lacks the key or
     *     a later key has replaced it
     */
    public PublishedKey publishKey(Keyring keyring, Bytes publicKey, boolean retiresPrevious, Duration timeout) {
        long startNanos = System.nanoTime();
        if (!keyring.listPublicKeys().contains(publicKey)) {
            throw new ClientException(
                    ErrorCode.MALFORMED, "the keyring lacks the private key file=" + keyring.getKeyFile(publicKey));
        }
        KeyDirectory directory = confirmDirectory(timeout);
        List<PublishedKey> ownKeys = listOwnKeys(directory);
        if (publicKey.equals(directory.findKey(memberIndex, directory.getVersion()))) {
            PublishedKey newest = ownKeys.get(ownKeys.size() - 1);
            if (!retiresPrevious || newest.publication().retiresPrevious()) {
                return newest;
            }
        } else if (ownKeys.stream()
                .anyMatch(key -> key.publication().publicKey().equals(publicKey))) {
            // A late repetition must not bring back a key that was retired after a theft.
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "publicKey=" + publicKey.toHex() + " was published, and a later key has replaced it");
        }
        return submitPublication(
                directory,
                new KeyPublication(memberIndex, publicKey, retiresPrevious),
                timeout.minusNanos(System.nanoTime() - startNanos));
    }

    private KeyDirectory confirmDirectory(Duration timeout) {
        CallbackGuard.checkMayBlock("KeyPublisher.publishKey");
        KeyDirectory directory = context.getKeyDirectoryClient().confirmDirectory(credentials, timeout);
        ProtocolRules rules = context.getCommittee().getRules();
        if (!rules.hasAttributes()) {
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "encryption keys need protocolVersion=" + ProtocolRules.SESSION_VERSION
                            + ", but the cluster runs protocolVersion=" + rules.version());
        }
        return directory;
    }

    private PublishedKey submitPublication(KeyDirectory directory, KeyPublication publication, Duration timeout) {
        int sequence = directory.getKeyCount(memberIndex);
        Envelope envelope =
                Envelope.signKeyPublication(context.getSigningContext(), credentials.getKey(), sequence, publication);
        String repetition =
                "repeat with --public-key " + publication.publicKey().toHex();
        KeyDirectory result = QueryRunner.runCall(context, credentials, timeout, () -> {}, runner -> {
            Map<ValidatorConnection, CompletableFuture<ClientException>> rejections = new HashMap<>();
            return runner.runQuery(
                    connection -> {
                        CompletableFuture<ClientException> rejection =
                                rejections.computeIfAbsent(connection, unused -> submitEnvelope(connection, envelope));
                        return rejection.isDone()
                                ? CompletableFuture.failedFuture(rejection.join())
                                : context.getKeyDirectoryClient().downloadDirectory(connection);
                    },
                    new CompletionRule<KeyDirectory, KeyDirectory>(
                            1,
                            Integer.MAX_VALUE,
                            (validatorIndex, reply) -> reply.getKeyCount(memberIndex) > sequence ? reply : null),
                    SCHEDULE,
                    () -> "the publication is not confirmed, but may be final or become final; " + repetition);
        });
        PublishedKey published = listOwnKeys(result).get(sequence);
        if (!published.publication().equals(publication)) {
            throw new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "another publication of this member, of publicKey=%s, became final first; to replace it, %s"
                            .formatted(published.publication().publicKey().toHex(), repetition));
        }
        return published;
    }

    /** In the order of their sequence numbers. */
    private List<PublishedKey> listOwnKeys(KeyDirectory directory) {
        List<PublishedKey> keys = new ArrayList<>();
        for (int version = 1; version <= directory.getVersion(); version++) {
            KeyPublication publication = directory.getPublications().get(version - 1);
            if (publication.memberIndex() == memberIndex) {
                keys.add(new PublishedKey(publication, version));
            }
        }
        return keys;
    }

    /** Completes if the validator refuses or skips envelope. It reports no acceptance. */
    private static CompletableFuture<ClientException> submitEnvelope(
            ValidatorConnection connection, Envelope envelope) {
        CompletableFuture<ClientException> rejection = new CompletableFuture<>();
        ClientCall<SubmitRequest, SubmitResponse> call = connection.startStream(
                NausetGrpc.getSubmitMethod(),
                response -> response.getResultsList().stream()
                        .filter(EnvelopeResult::hasError)
                        .forEach(result -> rejection.complete(
                                ClientException.createForValidator(connection.getValidatorIndex(), result.getError()))),
                rejection::complete);
        // A hint of a backlog may precede the result.
        call.request(1);
        call.sendMessage(SubmitRequest.newBuilder()
                .addEnvelopes(ApiMessages.toByteString(envelope.getEncoded()))
                .build());
        return rejection;
    }
}
