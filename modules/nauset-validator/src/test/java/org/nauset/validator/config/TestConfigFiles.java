package org.nauset.validator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.DealtCluster.MemberSecrets;
import org.nauset.protocol.tls.TlsIdentity;

/** Writes the files of one validator of a dealt cluster, at their default paths. */
public final class TestConfigFiles {
    private TestConfigFiles() {}

    /** Returns the path of validator.toml, which holds the required keys and then extraToml. */
    public static Path writeValidator(Path directory, DealtCluster cluster, int validatorIndex, String extraToml)
            throws IOException {
        Path keyDirectory = Files.createDirectories(directory.resolve("keys"));
        MemberSecrets secrets = cluster.memberSecrets().get(validatorIndex);
        GenesisFile.write(directory.resolve("genesis.json"), cluster.genesis());
        SecretKeyFile.write(
                keyDirectory.resolve("validator.key"), secrets.validatorSeed().toByteArray());
        SecretKeyFile.write(
                keyDirectory.resolve("beacon-share.key"), secrets.beaconShare().toByteArray());
        SecretKeyFile.write(
                keyDirectory.resolve("checkpoint-share.key"),
                secrets.checkpointShare().toByteArray());
        TlsIdentity.generate(
                        cluster.genesis().computeSigningContext(),
                        validatorIndex,
                        Ed25519Keys.createSigningKey(secrets.validatorSeed().toByteArray()))
                .write(keyDirectory.resolve("tls.pem"));
        return Files.writeString(
                directory.resolve("validator.toml"),
                "genesis_file = \"genesis.json\"\nvalidator_index = %s\n%s".formatted(validatorIndex, extraToml));
    }
}
