package org.nauset.lab.load;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.simulator.scenario.Reader;
import org.nauset.simulator.scenario.Scenario;

/** The gateways, arrivals and readers of one shard: one of several parts of a site, or of all sites. */
final class LoadPlan {
    private final String name;
    private final Traffic traffic;
    private final double[] gatewayRates;
    private final List<Integer> gatewayIndexes;
    private final List<Integer> readerIndexes;
    private final List<Integer> inboxMembers;
    private final boolean sealsInstructions;

    /** @param site null for all sites */
    LoadPlan(Scenario scenario, @Nullable Integer site, int partIndex, int partCount) {
        name = (site == null ? "" : "site-" + site + "-") + "part-" + partIndex;
        List<Integer> siteGateways = selectIndexes(
                scenario.computeGatewayMembers().stream()
                        .map(scenario::getValidatorSite)
                        .toList(),
                site);
        traffic = scenario.load().hasTrace() ? new TraceTraffic(scenario, siteGateways) : new PoissonTraffic(scenario);
        gatewayRates = IntStream.range(0, scenario.gatewayCount())
                .mapToDouble(traffic::getRate)
                .toArray();
        gatewayIndexes = GatewayPartitions.partitionGateways(siteGateways, gatewayRates, partCount)
                .get(partIndex);
        List<Integer> siteReaders =
                selectIndexes(scenario.listReaders().stream().map(Reader::site).toList(), site);
        readerIndexes = selectPart(siteReaders, partIndex, partCount);
        sealsInstructions = scenario.load().sealsInstructions();
        List<Integer> inboxSites = IntStream.range(0, sealsInstructions ? scenario.validatorCount() : 0)
                .mapToObj(scenario::getValidatorSite)
                .toList();
        inboxMembers = selectPart(selectIndexes(inboxSites, site), partIndex, partCount);
    }

    /** The first part has the busiest gateway, so readers fill the parts from the last. */
    private static List<Integer> selectPart(List<Integer> indexes, int partIndex, int partCount) {
        return IntStream.range(0, indexes.size())
                .filter(rank -> partCount - 1 - rank % partCount == partIndex)
                .mapToObj(indexes::get)
                .toList();
    }

    private static List<Integer> selectIndexes(List<Integer> sites, @Nullable Integer site) {
        return IntStream.range(0, sites.size())
                .filter(index -> site == null || site.equals(sites.get(index)))
                .boxed()
                .toList();
    }

    String getName() {
        return name;
    }

    List<Integer> getGatewayIndexes() {
        return gatewayIndexes;
    }

    List<Integer> getReaderIndexes() {
        return readerIndexes;
    }

    /** The members whose keys this shard publishes, and whose inboxes it reads. */
    List<Integer> getInboxMembers() {
        return inboxMembers;
    }

    /** Returns the instructions per second of the shard's gateways. */
    double computeRate() {
        return gatewayIndexes.stream().mapToDouble(index -> gatewayRates[index]).sum();
    }

    /**
     * Divides the shard's gateways into sources with about equal rates. The sources of a sealed load share all arrivals instead,
     * because one thread cannot seal for a busy gateway.
     */
    List<ArrivalSource> openArrivals(int sourceCount) {
        return sealsInstructions
                ? Collections.nCopies(sourceCount, mergeArrivals(gatewayIndexes))
                : GatewayPartitions.partitionGateways(gatewayIndexes, gatewayRates, sourceCount).stream()
                        .map(this::mergeArrivals)
                        .toList();
    }

    private ArrivalSource mergeArrivals(List<Integer> indexes) {
        return new MergedArrivals(indexes.stream()
                .flatMap(index -> traffic.openSources(index).stream())
                .toList());
    }
}
