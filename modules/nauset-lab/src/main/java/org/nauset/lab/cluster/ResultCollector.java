package org.nauset.lab.cluster;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.consensus.epoch.StoredProofs;
import org.nauset.consensus.port.SecretStore;
import org.nauset.lab.history.OrderReader;
import org.nauset.lab.process.ValidatorSetup;
import org.nauset.lab.process.ValidatorSupervisor;
import org.nauset.lab.recording.OrderRecord;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.validator.config.DirectorySecretStore;

/** Writes the order and the report of one validator, if it is honest. */
final class ResultCollector {
    /** The caller has already waited for the validator to catch up. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private final ValidatorSupervisor supervisor;
    private final ValidatorSetup setup;
    private final DealtCluster cluster;
    private final @Nullable OrderRecord orderRecord;
    private @Nullable OrderReader reader;

    /** Create it before the load: with retention, the order must be read before it is deleted. */
    ResultCollector(ValidatorSupervisor supervisor, DealtCluster cluster, int recordStride) {
        this.supervisor = supervisor;
        this.setup = supervisor.getSetup();
        this.cluster = cluster;
        orderRecord = recordStride > 0 && isHonest()
                ? OrderRecord.createForValidator(
                        setup.outputDirectory(), setup.validatorIndex(), cluster.genesis(), recordStride)
                : null;
        if (isHonest()
                && !supervisor.isOutsideCommittee()
                && setup.scenario().validatorSettings().containsKey("retention_bytes")) {
            getReader().startFollowing();
        }
    }

    /** Reads the order so far, so that {@link #collectResults} has only later blocks to read. */
    void prefetchOrder() {
        if (isHonest() && servesOrder()) {
            try {
                getReader().readNewBlocks(STATUS_TIMEOUT);
            } catch (ClientException | ConfigException e) {
                reportFailure(e);
            }
        }
    }

    void collectResults(Path resultsDirectory) {
        if (!isHonest()) {
            return;
        }
        boolean isRunning = servesOrder();
        try (orderRecord;
                OrderReader openReader = getReader()) {
            if (isRunning) {
                openReader.writeResults(resultsDirectory, STATUS_TIMEOUT);
            }
        } catch (ClientException | ConfigException e) {
            reportFailure(e);
        }
        supervisor.createReport(isRunning).write(resultsDirectory);
    }

    private boolean servesOrder() {
        return supervisor.isRunning() && !supervisor.isOutsideCommittee();
    }

    private boolean isHonest() {
        return setup.scenario().isHonest(setup.validatorIndex());
    }

    private void reportFailure(RuntimeException failure) {
        supervisor.addViolation("its order cannot be read: " + failure.getMessage());
    }

    /** Returns a file with the validator's own epoch proofs, because the other hosts may have exited. */
    private Path exportEpochs() {
        Path file = setup.layout().getValidatorDirectory(setup.validatorIndex()).resolve("order-reader.epochs.json");
        SecretStore store = new DirectorySecretStore(setup.getEpochKeyDirectory());
        EpochProofFile.write(file, new StoredProofs(cluster.genesis(), store, new NativeKeyDecoder()).getChain());
        return file;
    }

    private OrderReader getReader() {
        if (reader == null) {
            NetworkAddress address = PreparedCluster.readAddresses(
                            setup.preparedDirectory(), cluster.genesis(), setup.scenario())
                    .get(setup.validatorIndex())
                    .clientAddress();
            reader = new OrderReader(cluster, setup.validatorIndex(), address, exportEpochs());
            if (orderRecord != null) {
                reader.setBlockObserver(orderRecord::writeBlock);
            }
        }
        return reader;
    }
}
