package org.nauset.validator.config;

import java.nio.file.Path;
import java.util.List;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;

/**
 * What an observer needs besides its links to the validators.
 *
 * @param memberIndex names the store, so that this member's validator can take it over
 * @param readerKey endorses the TLS certificate
 * @param proofDirectory keeps the epoch proofs
 * @param importedProofs in ascending order of epoch
 * @param isDemoted true if the store may still hold the signing record of a validator
 */
public record ObserverSettings(
        Genesis genesis,
        int memberIndex,
        SigningKey readerKey,
        Path proofDirectory,
        List<EpochProof> importedProofs,
        NetworkAddress clientListenAddress,
        NetworkAddress metricsListenAddress,
        StorageConfig storage,
        ThreadCounts threadCounts,
        boolean isDemoted) {}
