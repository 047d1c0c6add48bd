package org.nauset.admin.cluster;

import java.nio.file.Path;

/** The paths inside a test cluster's directory. */
public record ClusterLayout(Path directory) {
    public ClusterLayout {
        directory = directory.toAbsolutePath();
    }

    public Path getGenesisFile() {
        return directory.resolve("genesis.json");
    }

    public Path getValidatorDirectory(int validatorIndex) {
        return directory.resolve("validators").resolve(Integer.toString(validatorIndex));
    }

    public Path getValidatorConfigFile(int validatorIndex) {
        return getValidatorDirectory(validatorIndex).resolve("validator.toml");
    }

    public Path getValidatorKeyDirectory(int validatorIndex) {
        return getValidatorDirectory(validatorIndex).resolve("keys");
    }

    public Path getDataDirectory(int validatorIndex) {
        return getValidatorDirectory(validatorIndex).resolve("data");
    }

    public Path getLogFile(int validatorIndex) {
        return getValidatorDirectory(validatorIndex).resolve("validator.log");
    }

    public Path getObserverDirectory(int observerIndex) {
        return directory.resolve("observers").resolve(Integer.toString(observerIndex));
    }

    public Path getMemberKeyFile(int memberIndex) {
        return directory
                .resolve("members")
                .resolve(Integer.toString(memberIndex))
                .resolve("member.key");
    }

    public Path getGatewayDirectory() {
        return directory.resolve("gateways");
    }

    public Path getGatewayConfigFile(int gatewayIndex) {
        return getGatewayDirectory().resolve(gatewayIndex + ".toml");
    }

    public Path getGatewayKeyFile(int gatewayIndex) {
        return getGatewayDirectory().resolve(gatewayIndex + ".key");
    }

    public Path getReaderConfigFile() {
        return directory.resolve("reader.toml");
    }

    public Path getReaderKeyFile() {
        return directory.resolve("reader.key");
    }
}
