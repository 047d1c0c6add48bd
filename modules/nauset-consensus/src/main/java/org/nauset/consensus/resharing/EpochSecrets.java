package org.nauset.consensus.resharing;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The secret keys of one validator in all epochs. Thread-safe; calls block on the {@link SecretStore}. */
public final class EpochSecrets {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochSecrets.class);
    private static final String ENTERED_EPOCH_NAME = "entered-epoch";
    /** A separate file, because release 0.2.0 rejects trailing bytes in the other. */
    private static final String EPOCH_CHECKSUM_NAME = "entered-epoch-checksum";

    private static final int DEALER_SEED_BYTES = 32;
    private static final String SEED_ITEM = "seed";
    private static final String SHARES_ITEM = "shares";
    private static final Pattern VALIDATOR_KEY_NAME = Pattern.compile("validator-([0-9a-f]{64})");

    /** The groups are the epoch that an attempt would start, its counter, and the item. */
    private static final Pattern ATTEMPT_NAME = Pattern.compile("epoch-(\\d{1,10})-attempt-(\\d{1,18})-(.+)");

    private final SecretStore store;
    private final SignatureSchemes schemes;
    private final SigningKey configuredKey;
    private final @Nullable SharePair genesisShares;

    private record AttemptItem(String name, long epoch, long counter, boolean holdsShares) {}

    /** The secrets of one attempt to start an epoch. */
    final class AttemptSecrets {
        private final String prefix;

        private AttemptSecrets(int epoch, long counter) {
            prefix = formatAttemptPrefix(epoch, counter);
        }

        /** The seed is durable before its first use, so that the dealer repeats the same dealing after a restart. */
        Bytes loadDealerSeed() {
            Bytes seed = store.readSecret(prefix + SEED_ITEM);
            // Anyone could compute the dealings of a truncated or zeroed seed, and from them the dealer's share.
            if (seed == null
                    || seed.getLength() != DEALER_SEED_BYTES
                    || seed.equals(Bytes.wrap(new byte[DEALER_SEED_BYTES]))) {
                seed = store.generateSeed();
                store.writeSecret(prefix + SEED_ITEM, seed);
            }
            return seed;
        }

        @Nullable
        Bytes readDealing(int dealerIndex) {
            return store.readSecret(prefix + "dealing-" + dealerIndex);
        }

        void writeDealing(int dealerIndex, Bytes dealing) {
            store.writeSecret(prefix + "dealing-" + dealerIndex, dealing);
        }

        void writeShares(SharePair shares) {
            store.writeSecret(prefix + SHARES_ITEM, shares.encode());
        }

        /** It is never stored, so that recorded traffic stays secret if the disk is stolen. */
        Bytes generateDecryptionKey() {
            return store.generateSeed();
        }
    }

    /** @param genesisShares null for a later member, or once they are erased */
    public EpochSecrets(
            SecretStore store, SignatureSchemes schemes, SigningKey configuredKey, @Nullable SharePair genesisShares) {
        this.store = store;
        this.schemes = schemes;
        this.configuredKey = configuredKey;
        this.genesisShares = genesisShares;
    }

    /** Returns null if the member is absent or not in epoch, or if its validator key or its shares are not here. */
    public @Nullable ValidatorKeys findKeys(Epoch epoch, int memberIndex) {
        Member member = epoch.committee().findRecipient(memberIndex);
        SigningKey validatorKey = member == null ? null : findValidatorKey(member.validatorPublicKey());
        SharePair shares = findShares(epoch, memberIndex);
        if (validatorKey == null || shares == null) {
            return null;
        }
        SharingScheme sharing = schemes.getSharingScheme();
        return new ValidatorKeys(
                validatorKey,
                sharing.createShareKey(shares.beaconShare().toByteArray()),
                sharing.createShareKey(shares.checkpointShare().toByteArray()));
    }

    /** Finds the configured key, or one that {@link #addValidatorKey} has stored in any process. */
    public @Nullable SigningKey findValidatorKey(Bytes publicKey) {
        return hasPublicKey(configuredKey, publicKey) ? configuredKey : findStoredKey(store, schemes, publicKey);
    }

    /** False for the public files of a {@link SecretStore}, such as epoch proofs. */
    public static boolean isSecretName(String name) {
        return ATTEMPT_NAME.matcher(name).matches()
                || VALIDATOR_KEY_NAME.matcher(name).lookingAt();
    }

    /** True for the name under which {@link #addValidatorKey} or {@link #addKeyReference} stores a key. */
    public static boolean isValidatorKeyName(String name) {
        return VALIDATOR_KEY_NAME.matcher(name).matches();
    }

    /** Finds a key that {@link #addValidatorKey} has stored. */
    public static @Nullable SigningKey findStoredKey(SecretStore store, SignatureSchemes schemes, Bytes publicKey) {
        Bytes stored = store.readSecret(getValidatorKeyName(publicKey));
        if (stored == null) {
            return null;
        }
        SigningKey key = stored.getLength() == Ed25519Keys.SEED_SIZE_BYTES
                ? schemes.createEd25519Key(stored.toByteArray())
                : store.findReferencedKey(stored);
        return key != null && hasPublicKey(key, publicKey) ? key : null;
    }

    /** Stores a replacement key that is in an HSM, by a reference for {@link SecretStore#findReferencedKey} that is no seed. */
    public static void addKeyReference(SecretStore store, SigningKey key, Bytes reference) {
        store.writeSecret(getValidatorKeyName(Bytes.wrap(key.getPublicKey())), reference);
    }

    /** The secrets of one group are erased together. Shares outlive the other secrets of their attempt. */
    public static String getGroupName(String secretName) {
        Matcher match = ATTEMPT_NAME.matcher(secretName);
        if (!match.matches()) {
            return "replacement-keys";
        }
        return SHARES_ITEM.equals(match.group(3)) ? secretName : secretName.substring(0, match.start(3) - 1);
    }

    /** The public keys that {@link #addValidatorKey} has stored. */
    public List<Bytes> listReplacementKeys() {
        return store.listNames().stream()
                .map(VALIDATOR_KEY_NAME::matcher)
                .filter(Matcher::matches)
                .map(match -> Bytes.parseHex(match.group(1)))
                .toList();
    }

    /** Stores and returns a replacement key. The validator uses it in the epochs that list it. */
    public SigningKey addValidatorKey(Bytes seed) {
        SigningKey key = schemes.createEd25519Key(seed.toByteArray());
        store.writeSecret(getValidatorKeyName(Bytes.wrap(key.getPublicKey())), seed);
        return key;
    }

    /**
     * Records epoch, and returns the newest one that this validator has entered. It never signs in an earlier one.
     *
     * @param newestKnownEpoch replaces a damaged record, because an epoch's proof is stored before the epoch is entered
     */
    public synchronized int recordEnteredEpoch(int epoch, int newestKnownEpoch) {
        Bytes stored = store.readSecret(ENTERED_EPOCH_NAME);
        int storedEpoch = stored == null ? 0 : decodeEnteredEpoch(stored, store.readSecret(EPOCH_CHECKSUM_NAME));
        if (storedEpoch < 0) {
            LOGGER.warn(
                    "file={} in the key directory is damaged; this validator signs in no epoch before epoch={}",
                    ENTERED_EPOCH_NAME,
                    newestKnownEpoch);
        }
        int enteredEpoch = Math.max(epoch, storedEpoch < 0 ? newestKnownEpoch : storedEpoch);
        if (enteredEpoch > storedEpoch) {
            Bytes encoded = new ByteWriter().writeInt(enteredEpoch).toBytes();
            try {
                // A crash between these writes leaves a mismatch, which the next call repairs as damage.
                store.writeSecret(EPOCH_CHECKSUM_NAME, computeEpochChecksum(enteredEpoch));
                store.writeSecret(ENTERED_EPOCH_NAME, encoded);
            } catch (SecretStoreException exception) {
                // If only the checksum is wrong, the epoch is already recorded.
                if (!encoded.equals(stored)) {
                    throw exception;
                }
            }
        }
        return enteredEpoch;
    }

    private static Bytes computeEpochChecksum(int epoch) {
        return new ByteWriter()
                .writeInt(Hashing.crc32c().hashInt(epoch).asInt())
                .toBytes();
    }

    /** Returns a negative value for damage. Release 0.2.0 wrote no checksum, and never epoch 0. */
    private static int decodeEnteredEpoch(Bytes stored, @Nullable Bytes checksum) {
        if (stored.getLength() != Integer.BYTES) {
            return -1;
        }
        int epoch = stored.toByteBuffer().getInt();
        boolean isIntact = checksum == null ? epoch > 0 : checksum.equals(computeEpochChecksum(epoch));
        return isIntact ? epoch : -1;
    }

    /** Shares are found by their public keys, because an epoch may keep those of an earlier one. */
    @Nullable
    SharePair findShares(Epoch epoch, int memberIndex) {
        if (epoch.committee().findRecipient(memberIndex) == null) {
            return null;
        }
        int shareIndex = epoch.committee().findCommitteeIndex(memberIndex);
        return Stream.concat(
                        listItems().stream().flatMap(item -> readShares(item).stream()),
                        Stream.ofNullable(genesisShares))
                .filter(shares -> shares.hasPublicKeys(
                        schemes.getSharingScheme(),
                        epoch.keys().beaconSharePublicKeys().get(shareIndex),
                        epoch.keys().checkpointSharePublicKeys().get(shareIndex)))
                .findFirst()
                .orElse(null);
    }

    AttemptSecrets openAttempt(int nextEpoch, long counter) {
        return new AttemptSecrets(nextEpoch, counter);
    }

    /** Keeps the attempts from counter on, because a validator that has lost its log sees old states again. */
    void eraseCancelledAttempts(int nextEpoch, long counter) {
        eraseItems(item -> item.epoch == nextEpoch && item.counter < counter);
    }

    /**
     * Erases everything up to epoch, except the member's shares in it.
     *
     * @param finalCounters by epoch number, the result of {@link #computeFinalCounter}
     */
    public void eraseEarlierEpochs(Epoch epoch, int memberIndex, IntToLongFunction finalCounters) {
        SharePair current = findShares(epoch, memberIndex);
        boolean isMember = epoch.committee().findRecipient(memberIndex) != null;
        boolean lacksShares = isMember && current == null;
        // A damaged file may have held the current shares, whose backups need its wrapping key.
        eraseItems(item -> item.epoch <= epoch.getNumber()
                && readShares(item).map(shares -> !shares.equals(current)).orElse(!(lacksShares && item.holdsShares)));
        store.eraseGenesisShares(epoch);
        // The files of some wrapping keys may be lost. A later key, or any key while the current shares are missing,
        // may wrap the current shares in a backup or at a standby.
        long sharesEpoch = !isMember
                ? epoch.getNumber()
                : listItems().stream()
                        .filter(item -> !lacksShares && item.holdsShares && item.epoch <= epoch.getNumber())
                        .mapToLong(AttemptItem::epoch)
                        .min()
                        .orElse(0);
        // The names are derived, because a listing would read the label of every other application's key in the token.
        store.destroyUnusedKeys(IntStream.rangeClosed(1, Math.toIntExact(sharesEpoch))
                .boxed()
                .flatMap(number -> LongStream.rangeClosed(1, finalCounters.applyAsLong(number))
                        .mapToObj(counter -> formatAttemptPrefix(number, counter)))
                .flatMap(prefix -> Stream.of(getGroupName(prefix + SEED_ITEM), getGroupName(prefix + SHARES_ITEM))));
    }

    /** The counter of the attempt that has started the epoch of proof. All earlier attempts have lower ones. */
    public static long computeFinalCounter(EpochProof proof) {
        return proof.start().createReadyRecord(proof.keys()).counter();
    }

    /**
     * True if the secret belongs to an attempt, and holds no shares of chain's newest epoch. A running attempt replaces a missing
     * secret, and a cancellation leaves no proof.
     */
    public static boolean isDispensable(String secretName, EpochChain chain) {
        if (!ATTEMPT_NAME.matcher(secretName).matches()) {
            return false;
        }
        for (EpochProof proof : chain.getProofs().reversed()) {
            long counter = computeFinalCounter(proof);
            if (secretName.equals(formatAttemptPrefix(proof.getEpochNumber(), counter) + SHARES_ITEM)) {
                return false;
            } else if (!proof.start().proposal().keepsShares()) {
                break;
            }
        }
        return true;
    }

    private static String formatAttemptPrefix(int epoch, long counter) {
        return "epoch-" + epoch + "-attempt-" + counter + "-";
    }

    private void eraseItems(Predicate<AttemptItem> isObsolete) {
        listItems().stream().filter(isObsolete).forEach(item -> store.eraseSecret(item.name));
    }

    private List<AttemptItem> listItems() {
        return store.listNames().stream()
                .map(ATTEMPT_NAME::matcher)
                .filter(Matcher::matches)
                .map(match -> new AttemptItem(
                        match.group(),
                        Long.parseLong(match.group(1)),
                        Long.parseLong(match.group(2)),
                        SHARES_ITEM.equals(match.group(3))))
                .toList();
    }

    private Optional<SharePair> readShares(AttemptItem item) {
        return Optional.ofNullable(item.holdsShares ? store.readSecret(item.name) : null)
                .filter(encoded -> encoded.getLength() == SharePair.SIZE_BYTES)
                .map(encoded -> ByteReader.decode(encoded, SharePair::read));
    }

    private static String getValidatorKeyName(Bytes publicKey) {
        return "validator-" + publicKey.toHex();
    }

    private static boolean hasPublicKey(SigningKey key, Bytes publicKey) {
        return Bytes.wrap(key.getPublicKey()).equals(publicKey);
    }
}
