package org.nauset.admin.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * What {@link TestClusterWriter} writes.
 *
 * @param addresses one element per validator
 * @param gatewayMembers the member index of each gateway
 * @param validatorSettings by validator index, settings that extend or replace those of its validator.toml
 */
public record TestClusterOptions(
        Path directory,
        List<ValidatorAddresses> addresses,
        List<Integer> gatewayMembers,
        ProtocolParameters parameters,
        IntFunction<Map<String, ?>> validatorSettings) {

    /** Default parameters and settings; gateway g belongs to member g mod n. */
    public static TestClusterOptions createDefaults(
            Path directory, List<ValidatorAddresses> addresses, int gatewayCount) {
        return new TestClusterOptions(
                directory,
                addresses,
                IntStream.range(0, gatewayCount)
                        .mapToObj(gatewayIndex -> gatewayIndex % addresses.size())
                        .toList(),
                ProtocolParameters.createDefaults(addresses.size()),
                validatorIndex -> Map.of());
    }

    public TestClusterOptions withValidatorSettings(IntFunction<Map<String, ?>> settings) {
        return new TestClusterOptions(directory, addresses, gatewayMembers, parameters, settings);
    }
}
