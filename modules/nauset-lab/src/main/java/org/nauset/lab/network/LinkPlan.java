package org.nauset.lab.network;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Network;
import org.nauset.simulator.scenario.Scenario;

/**
 * The emulated links of a scenario and their division among emulator processes (shards). Every link listens on {@code
 * port} of its own loopback address: 127.1.source.target between validators and 127.2.site.target from gateways.
 */
public record LinkPlan(Scenario scenario, int port) {
    /** Below a common hard limit of 20,000, with a margin for connections that are being replaced. */
    private static final int MAX_DESCRIPTORS_PER_SHARD = 15_000;
    /** Per ordered pair: one listener, and half of two connections with two sockets each. */
    private static final int DESCRIPTORS_PER_PEER_ROUTE = 3;
    /** The validator index of a link's gateway end. */
    private static final int GATEWAY = -1;

    /** Returns whether the scenario needs emulated links at all. */
    public static boolean isEmulationNeeded(Scenario scenario) {
        return scenario.network().hasImpairments()
                || scenario.faults().stream()
                        .anyMatch(fault -> fault.action().getCategory() == FaultAction.Category.NETWORK);
    }

    public NetworkAddress getPeerAddress(int sourceIndex, int targetIndex) {
        return new NetworkAddress("127.1." + sourceIndex + "." + targetIndex, port);
    }

    public NetworkAddress getClientAddress(int site, int targetIndex) {
        return new NetworkAddress("127.2." + site + "." + targetIndex, port);
    }

    public int getShardCount() {
        return getPeerShardCount() + getClientShardCount();
    }

    /** The first shards carry links between validators, and the others links from gateways. */
    List<Route> createRoutes(int shardIndex, List<ValidatorAddresses> members) {
        return shardIndex < getPeerShardCount()
                ? createPeerRoutes(shardIndex, members)
                : createClientRoutes(shardIndex - getPeerShardCount(), members);
    }

    private List<Route> createPeerRoutes(int shardIndex, List<ValidatorAddresses> members) {
        double bandwidthMbit = scenario.network().bandwidthMbit() / getPeerShardCount();
        List<@Nullable Uplink> uplinks = new ArrayList<>();
        members.forEach(member -> uplinks.add(bandwidthMbit > 0 ? new Uplink(bandwidthMbit) : null));
        List<Route> routes = new ArrayList<>();
        for (int source = 0; source < members.size(); source++) {
            for (int target = 0; target < members.size(); target++) {
                if (source != target && (source + target) % getPeerShardCount() == shardIndex) {
                    int sourceSite = scenario.getValidatorSite(source);
                    int targetSite = scenario.getValidatorSite(target);
                    routes.add(new Route(
                            getPeerAddress(source, target).resolveAddress(),
                            members.get(target).peerAddress().resolveAddress(),
                            createModel(source, sourceSite, target, targetSite, uplinks.get(source)),
                            createModel(target, targetSite, source, sourceSite, uplinks.get(target))));
                }
            }
        }
        return routes;
    }

    private List<Route> createClientRoutes(int shardIndex, List<ValidatorAddresses> members) {
        List<Route> routes = new ArrayList<>();
        int siteCount = scenario.network().countSites();
        int endIndex = Math.min(countClientRoutes(), (shardIndex + 1) * countClientRoutesPerShard());
        for (int index = shardIndex * countClientRoutesPerShard(); index < endIndex; index++) {
            int site = index % siteCount;
            int target = index / siteCount;
            int targetSite = scenario.getValidatorSite(target);
            routes.add(new Route(
                    getClientAddress(site, target).resolveAddress(),
                    members.get(target).clientAddress().resolveAddress(),
                    createModel(GATEWAY, site, target, targetSite, null),
                    createModel(target, targetSite, GATEWAY, site, null)));
        }
        return routes;
    }

    private LinkModel createModel(int source, int sourceSite, int target, int targetSite, @Nullable Uplink uplink) {
        Network network = scenario.network();
        List<Fault> faults = scenario.faults().stream()
                .filter(fault -> isLinkAffected(fault, source, target))
                .toList();
        return new LinkModel(network.getRoundTripMillis(sourceSite, targetSite), network, faults, uplink);
    }

    private static boolean isLinkAffected(Fault fault, int source, int target) {
        return switch (fault.action()) {
            case PARTITION -> isOutboundLink(fault, source, target) || isOutboundLink(fault, target, source);
            case ONE_WAY_PARTITION -> isOutboundLink(fault, source, target);
            case PACKET_LOSS ->
                fault.peers().isEmpty()
                        ? fault.validators().isEmpty()
                                || fault.validators().contains(source)
                                || fault.validators().contains(target)
                        : isOutboundLink(fault, source, target) || isOutboundLink(fault, target, source);
            default -> false;
        };
    }

    private static boolean isOutboundLink(Fault fault, int source, int target) {
        return fault.validators().contains(source)
                && (fault.peers().isEmpty()
                        ? target != GATEWAY && !fault.validators().contains(target)
                        : fault.peers().contains(target));
    }

    private int getPeerShardCount() {
        int validatorCount = scenario.countAllValidators();
        return Math.ceilDiv(validatorCount * validatorCount * DESCRIPTORS_PER_PEER_ROUTE, MAX_DESCRIPTORS_PER_SHARD);
    }

    private int getClientShardCount() {
        return Math.ceilDiv(countClientRoutes(), countClientRoutesPerShard());
    }

    private int countClientRoutes() {
        return scenario.countAllValidators() * scenario.network().countSites();
    }

    /** Each connection has two sockets. */
    private int countClientRoutesPerShard() {
        long descriptorCount = 2L * scenario.gatewayCount() * scenario.estimateGatewayConnectionCount();
        return Math.clamp(
                (long) MAX_DESCRIPTORS_PER_SHARD * countClientRoutes() / descriptorCount, 1, countClientRoutes());
    }
}
