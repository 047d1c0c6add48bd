package org.nauset.protocol.sealing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * Opens entries with a keyring. Checking a key block takes public-key operations, so callers open entries in parallel. The
 * verdict is cached, for senders that share key blocks. Thread-safe.
 */
public final class PayloadOpener {
    /** About 25 MB. A member that receives from 9,000 gateways with shared key blocks needs 9,000 per hour and recipient set. */
    private static final int MAX_VERDICT_COUNT = 131_072;

    /** @param seed null unless status is VALID, which means that the key block passed the re-encryption check */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record SeedResult(PayloadStatus status, byte @Nullable [] seed) {}

    private final Digest clusterId;
    private final Keyring keyring;

    /** By key block ID. Empty for an invalid key block. */
    private final Cache<Digest, Optional<ContentKey>> verdicts;

    private final AtomicLongMap<Integer> missCountsByMember = AtomicLongMap.create();

    public PayloadOpener(Digest clusterId, Keyring keyring) {
        this(clusterId, keyring, MAX_VERDICT_COUNT);
    }

    PayloadOpener(Digest clusterId, Keyring keyring, int maxVerdictCount) {
        this.clusterId = clusterId;
        this.keyring = keyring;
        verdicts = CacheBuilder.newBuilder().maximumSize(maxVerdictCount).build();
    }

    /**
     * No payload causes an exception. One that is not sealed is returned as it is. After {@code KEY_UNAVAILABLE}, a later call
     * finds a key or seed that was installed meanwhile.
     *
     * @param entry a verified entry
     * @param directory a verified directory of at least the entry's directory version
     */
    public OpenedPayload openEntry(Entry entry, KeyDirectory directory) {
        if (!entry.attributes().isSealed()) {
            return new OpenedPayload(PayloadStatus.VALID, entry.payload());
        }
        KeyBlock keyBlock = KeyBlock.read(SealingContext.create(clusterId, entry), entry.payload());
        if (keyBlock == null) {
            return OpenedPayload.INVALID;
        }
        Digest keyBlockId = keyBlock.computeId();
        Optional<ContentKey> verdict = verdicts.getIfPresent(keyBlockId);
        if (verdict == null) {
            SeedResult result = recoverSeed(keyBlock, directory, keyring);
            if (result.status() == PayloadStatus.KEY_UNAVAILABLE) {
                return OpenedPayload.KEY_UNAVAILABLE;
            }
            missCountsByMember.incrementAndGet(entry.memberIndex());
            verdict = Optional.ofNullable(result.seed()).map(keyBlock::deriveContentKey);
            verdicts.put(keyBlockId, verdict);
        }
        return verdict.map(key -> key.decryptContent(keyBlock.getContent(entry.payload())))
                .orElse(OpenedPayload.INVALID);
    }

    /** How many key blocks were checked, by the index of the sender's member. */
    public Map<Integer, Long> getMissCountsByMember() {
        return Map.copyOf(missCountsByMember.asMap());
    }

    static SeedResult recoverSeed(KeyBlock keyBlock, KeyDirectory directory, Keyring keyring) {
        List<Bytes> partyKeys = keyBlock.context().findPartyKeys(directory);
        if (partyKeys == null) {
            return new SeedResult(PayloadStatus.INVALID, null);
        }
        for (int slotIndex = 0; slotIndex < partyKeys.size(); slotIndex++) {
            byte[] privateKey = keyring.findPrivateKey(partyKeys.get(slotIndex));
            if (privateKey != null) {
                return keyBlock.decryptSlot(slotIndex, privateKey)
                        .filter(seed -> keyBlock.matchesSeed(partyKeys, seed))
                        .map(seed -> new SeedResult(PayloadStatus.VALID, seed))
                        .orElse(new SeedResult(PayloadStatus.INVALID, null));
            }
        }
        // A wrong imported seed proves nothing about the key block.
        byte[] importedSeed = keyring.findSeed(keyBlock.computeId());
        return importedSeed != null && keyBlock.matchesSeed(partyKeys, importedSeed)
                ? new SeedResult(PayloadStatus.VALID, importedSeed)
                : new SeedResult(PayloadStatus.KEY_UNAVAILABLE, null);
    }
}
