package org.nauset.validator.runtime;

import com.google.common.collect.Lists;
import io.grpc.util.AdvancedTlsX509KeyManager;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.validator.config.ValidatorConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate that peers and clients see. It is the configured one if all of the validator's keys have endorsed that. Otherwise
 * its TLS key is generated in memory, because the configured one may be compromised together with the old validator key. Thread-safe.
 */
final class OwnCertificate {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnCertificate.class);
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(
            KeyUnavailableException.RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);

    private final ValidatorConfig config;
    private final SigningContext signingContext;
    private final AdvancedTlsX509KeyManager keyManager;
    private Set<Bytes> endorsingKeys;
    private volatile @Nullable ChangeState newestChange;

    OwnCertificate(ValidatorConfig config, SigningContext signingContext) {
        this.config = config;
        this.signingContext = signingContext;
        keyManager = config.credentials().tlsIdentity().createKeyManager();
        endorsingKeys = Set.of(Bytes.wrap(config.credentials().validatorKey().getPublicKey()));
    }

    X509ExtendedKeyManager getKeyManager() {
        return keyManager;
    }

    /** Updates the certificate on a worker, and repeats that while its keys are unavailable. Only the consensus thread calls it. */
    void scheduleUpdate(
            PooledTaskRunner tasks, Supplier<EpochChain> chain, ChangeState change, Runnable changeHandler) {
        newestChange = change;
        runUpdate(tasks, chain, change, changeHandler);
    }

    private void runUpdate(
            PooledTaskRunner tasks, Supplier<EpochChain> chain, ChangeState change, Runnable changeHandler) {
        Supplier<Boolean> attempt = () -> {
            try {
                return change.equals(newestChange) && updateCertificate(chain.get(), change);
            } catch (KeyUnavailableException | SecretStoreException exception) {
                LOGGER.debug("the certificate is not updated yet: {}", exception.getMessage());
                RETRY_EXECUTOR.execute(() -> runUpdate(tasks, chain, change, changeHandler));
                return false;
            }
        };
        tasks.runTask(TaskRunner.Priority.BACKGROUND, attempt, hasChanged -> {
            if (hasChanged) {
                changeHandler.run();
            }
        });
    }

    /** Returns whether the certificate has changed. Blocks on the disk. */
    synchronized boolean updateCertificate(EpochChain chain, ChangeState change) {
        Stream<Committee> committees = Stream.concat(
                Stream.ofNullable(change.start()).map(start -> start.proposal().committee()),
                chain.getEpochs().reversed().stream().map(Epoch::committee));
        List<SigningKey> keys = config.credentials().listEndorsingKeys(config.validatorIndex(), committees);
        Set<Bytes> publicKeys = Set.copyOf(Lists.transform(keys, key -> Bytes.wrap(key.getPublicKey())));
        if (publicKeys.equals(endorsingKeys)) {
            return false;
        }
        TlsIdentity identity = config.credentials().tlsIdentity();
        if (!publicKeys.stream()
                .allMatch(key -> config.credentials()
                        .tlsIdentity()
                        .isEndorsedBy(signingContext, config.validatorIndex(), key))) {
            identity = TlsIdentity.generate(signingContext, config.validatorIndex(), keys);
            if (config.credentials().wrapper().uri() == null) {
                LOGGER.info(
                        "A replacement key has not endorsed tls_identity_file, so the TLS key is generated in memory; `nauset validator generate-tls` writes a file that all keys endorse");
            }
        }
        identity.updateKeyManager(keyManager);
        endorsingKeys = publicKeys;
        return true;
    }
}
