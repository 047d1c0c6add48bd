package org.nauset.protocol.sealing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Attributes;

/**
 * Seals one gateway's payloads, each under a new key block, so that a disclosure opens only one. Content keys stay in memory only.
 * Thread-safe.
 */
public final class PayloadSealer {
    /** Bounds what one disclosure of a shared key block, or one memory dump, reveals. */
    static final long KEY_BLOCK_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(1);

    /** Two of this many pseudorandom 96-bit nonces are equal with a probability below 2^-48. */
    static final long MAX_PAYLOADS_PER_KEY_BLOCK = 1 << 24;

    private static final int MAX_KEY_BLOCK_COUNT = 4096;
    private static final SecureRandom RANDOM = new SecureRandom();

    private record SenderKey(
            Bytes keyBlock, ContentKey contentKey, Bytes nonceSecret, long createdNanos, AtomicLong payloadCount) {
        /** With the plaintext as an input, even a restored snapshot of the process repeats no nonce for another plaintext. */
        Bytes deriveNonce(long payloadIndex, Bytes plaintext) {
            Bytes prefix = new ByteWriter(nonceSecret.getLength() + Long.BYTES)
                    .writeFixedBytes(nonceSecret)
                    .writeLong(payloadIndex)
                    .toBytes();
            return Digest.computeSha256(prefix, plaintext).toBytes().slice(0, ContentKey.NONCE_BYTES);
        }
    }

    private final Digest clusterId;
    private final Digest gatewayId;
    private final int memberIndex;
    private final LongSupplier nanoClock;
    private final long maxPayloadsPerKeyBlock;
    private final Cache<Attributes, SenderKey> senderKeys = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_KEY_BLOCK_COUNT)
            .build();

    /** @param memberIndex the gateway's member, which is a party to all its payloads */
    public PayloadSealer(Digest clusterId, Digest gatewayId, int memberIndex) {
        this(clusterId, gatewayId, memberIndex, false);
    }

    /**
     * @param sharesKeyBlocks reuses a key block per recipient set, which makes sealing and opening about 300 times cheaper. It is off
     *     by default, because one disclosure then opens all those payloads. It suits a sender of thousands of payloads per second
     *     whose parties disclose none. See journal/bugs/disclosure-opens-other-payments.md.
     */
    public PayloadSealer(Digest clusterId, Digest gatewayId, int memberIndex, boolean sharesKeyBlocks) {
        this(clusterId, gatewayId, memberIndex, System::nanoTime, sharesKeyBlocks ? MAX_PAYLOADS_PER_KEY_BLOCK : 1);
    }

    PayloadSealer(
            Digest clusterId, Digest gatewayId, int memberIndex, LongSupplier nanoClock, long maxPayloadsPerKeyBlock) {
        this.clusterId = clusterId;
        this.gatewayId = gatewayId;
        this.memberIndex = memberIndex;
        this.nanoClock = nanoClock;
        this.maxPayloadsPerKeyBlock = maxPayloadsPerKeyBlock;
    }

    /** The size of a sealed payload minus that of its plaintext. */
    public int computeOverheadBytes(Collection<Integer> recipientIndexes) {
        return KeyBlock.computeOverheadBytes(
                SealingContext.listParties(memberIndex, recipientIndexes).size());
    }

    /**
     * Seals for each party's newest key, under the lowest version that has them all, so that other members' rotations keep
     * a shared key block in use.
     *
     * @throws IllegalArgumentException if a party has no key in directory
     */
    public SealedPayload sealPayload(KeyDirectory directory, Collection<Integer> recipientIndexes, Bytes plaintext) {
        if (recipientIndexes.isEmpty()) {
            throw new IllegalArgumentException("recipientCount=0; a sealed payload needs at least one recipient");
        }
        int version = directory.getNewestKeyVersion(memberIndex);
        for (int recipientIndex : recipientIndexes) {
            version = Math.max(version, directory.getNewestKeyVersion(recipientIndex));
        }
        Attributes attributes = Attributes.NONE.withRecipients(recipientIndexes).withDirectoryVersion(version);
        SenderKey key = senderKeys.getIfPresent(attributes);
        long payloadIndex = key == null ? 0 : key.payloadCount().getAndIncrement();
        if (key == null
                || payloadIndex >= maxPayloadsPerKeyBlock
                || nanoClock.getAsLong() - key.createdNanos() >= KEY_BLOCK_LIFETIME_NANOS) {
            // Concurrent callers may each create one. All are valid, and the last stays in use.
            key = createSenderKey(directory, attributes);
            payloadIndex = key.payloadCount().getAndIncrement();
            if (maxPayloadsPerKeyBlock > 1) {
                senderKeys.put(attributes, key);
            }
        }
        Bytes nonce = key.deriveNonce(payloadIndex, plaintext);
        return new SealedPayload(attributes, key.contentKey().encryptPayload(key.keyBlock(), nonce, plaintext));
    }

    private SenderKey createSenderKey(KeyDirectory directory, Attributes attributes) {
        SealingContext context = SealingContext.create(clusterId, gatewayId, memberIndex, attributes);
        List<Bytes> partyKeys = context.findPartyKeys(directory);
        byte[] seed = generateSecret();
        KeyBlock keyBlock = partyKeys == null ? null : KeyBlock.create(context, partyKeys, seed);
        if (keyBlock == null) {
            throw new IllegalArgumentException("a member of partyIndexes=" + context.partyIndexes()
                    + " has no valid key in directoryVersion=" + directory.getVersion());
        }
        return new SenderKey(
                keyBlock.slots(),
                keyBlock.deriveContentKey(seed),
                Bytes.wrap(generateSecret()),
                nanoClock.getAsLong(),
                new AtomicLong());
    }

    private static byte[] generateSecret() {
        byte[] secret = new byte[KeyBlock.SEED_BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }
}
