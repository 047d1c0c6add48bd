package org.nauset.protocol.genesis;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.ThresholdDealer;
import org.nauset.protocol.encoding.Bytes;

/**
 * A genesis together with all of its secret keys, for test clusters.
 *
 * @param clientSeeds the Ed25519 seed of each initial client: the gateways in order, then one reader of member 0
 */
public record DealtCluster(Genesis genesis, List<MemberSecrets> memberSecrets, List<Bytes> clientSeeds) {
    /** The secret keys of one member and its validator. */
    public record MemberSecrets(Bytes validatorSeed, Bytes memberSeed, Bytes beaconShare, Bytes checkpointShare) {}

    /** Deals default parameters, timestamp 0 and unused loopback addresses; gateway g belongs to member g mod n. */
    public static DealtCluster dealLocalCluster(int validatorCount, int gatewayCount, Random random) {
        List<String> addresses =
                Stream.generate(() -> "127.0.0.1:0").limit(validatorCount).toList();
        List<Integer> gatewayMembers = IntStream.range(0, gatewayCount)
                .mapToObj(gatewayIndex -> gatewayIndex % validatorCount)
                .toList();
        return dealCluster(
                0, ProtocolParameters.createDefaults(validatorCount), addresses, addresses, gatewayMembers, random);
    }

    /** The result is a function of the arguments alone. {@code gatewayMembers} holds each gateway's member index. */
    public static DealtCluster dealCluster(
            long timestampMillis,
            ProtocolParameters parameters,
            List<String> peerAddresses,
            List<String> clientAddresses,
            List<Integer> gatewayMembers,
            Random random) {
        int validatorCount = peerAddresses.size();
        Genesis.checkValidatorCount(validatorCount);
        DealtKeys beaconKeys =
                ThresholdDealer.dealKeys(Genesis.computeFaultBound(validatorCount) + 1, validatorCount, random);
        DealtKeys checkpointKeys =
                ThresholdDealer.dealKeys(Genesis.computeQuorumSize(validatorCount), validatorCount, random);
        List<MemberSecrets> memberSecrets = new ArrayList<>();
        List<GenesisMember> members = new ArrayList<>();
        for (int i = 0; i < validatorCount; i++) {
            MemberSecrets secrets = new MemberSecrets(
                    generateSeed(random),
                    generateSeed(random),
                    Bytes.wrap(beaconKeys.secretShares().get(i)),
                    Bytes.wrap(checkpointKeys.secretShares().get(i)));
            memberSecrets.add(secrets);
            members.add(new GenesisMember(
                    "member-" + i,
                    peerAddresses.get(i),
                    clientAddresses.get(i),
                    derivePublicKey(secrets.validatorSeed()),
                    derivePublicKey(secrets.memberSeed()),
                    Bytes.wrap(beaconKeys.sharePublicKeys().get(i)),
                    Bytes.wrap(checkpointKeys.sharePublicKeys().get(i))));
        }
        List<Bytes> clientSeeds = Stream.generate(() -> generateSeed(random))
                .limit(gatewayMembers.size() + 1L)
                .toList();
        List<ClientIdentity> clients = IntStream.range(0, clientSeeds.size())
                .parallel()
                .mapToObj(i -> i < gatewayMembers.size()
                        ? new ClientIdentity(
                                ClientRole.GATEWAY, gatewayMembers.get(i), derivePublicKey(clientSeeds.get(i)))
                        : new ClientIdentity(ClientRole.READER, 0, derivePublicKey(clientSeeds.get(i))))
                .toList();
        Genesis genesis = new Genesis(
                timestampMillis,
                true,
                parameters,
                members,
                Bytes.wrap(beaconKeys.groupPublicKey()),
                Bytes.wrap(checkpointKeys.groupPublicKey()),
                clients);
        return new DealtCluster(genesis, List.copyOf(memberSecrets), clientSeeds);
    }

    /** The same keys, in a cluster that starts in version. */
    public DealtCluster withProtocolVersion(int version) {
        return new DealtCluster(genesis.withProtocolVersion(version), memberSecrets, clientSeeds);
    }

    /** The same keys, in a cluster whose genesis also enrols clients. Their seeds are not in clientSeeds. */
    public DealtCluster withFurtherClients(Stream<ClientIdentity> clients) {
        return new DealtCluster(
                genesis.withInitialClients(Stream.concat(genesis.initialClients().stream(), clients)
                        .toList()),
                memberSecrets,
                clientSeeds);
    }

    public int getGatewayCount() {
        return clientSeeds.size() - 1;
    }

    public Bytes getReaderSeed() {
        return clientSeeds.get(getGatewayCount());
    }

    public static Bytes generateSeed(Random random) {
        byte[] seed = new byte[Ed25519Keys.SEED_SIZE_BYTES];
        random.nextBytes(seed);
        return Bytes.wrap(seed);
    }

    public static Bytes derivePublicKey(Bytes seed) {
        return Bytes.wrap(Ed25519Keys.derivePublicKey(seed.toByteArray()));
    }
}
