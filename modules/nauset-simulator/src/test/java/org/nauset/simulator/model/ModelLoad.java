package org.nauset.simulator.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import org.nauset.simulator.model.ModelScenario.Incident;

/** Poisson arrivals at gateways whose rates follow Zipf's law. Gateway g belongs to member g mod n. */
final class ModelLoad {
    private static final int GATEWAY_COUNT = 9000;
    private static final double STANDARD_RATE = 40_000;
    private static final double BUSY_GATEWAY_RATE = 120;
    private static final double PAUSING_GATEWAY_RATE = 350;
    private static final int GATEWAY_PAUSE_MILLIS = 2000;
    private static final int GATEWAY_RESUME_MILLIS = ModelScenario.ONSET_MILLIS + 22_000;
    /** What the members within their share add in a burst. */
    private static final double LIGHT_BURST_RATE = 70_000;
    /** The busiest gateways are never ordered, because they need more than one validator. */
    private static final int UNORDERED_COUNT = 3;

    private static final int START_MILLIS = 3000;

    private final ModelCluster cluster;
    private final ModelScenario scenario;
    private final List<ModelGateway> gateways = new ArrayList<>();
    private final double[] cumulativeRates;

    ModelLoad(ModelCluster cluster) {
        this.cluster = cluster;
        scenario = cluster.scenario;
        cumulativeRates = new double[countGateways()];
        for (int index = 0; index < cumulativeRates.length; index++) {
            gateways.add(new ModelGateway(
                    cluster,
                    index,
                    index % scenario.validatorCount(),
                    scenario.isOrdered()
                            && (index >= UNORDERED_COUNT || cumulativeRates.length <= scenario.validatorCount())));
        }
        if (scenario.hasBusyGateways()) {
            assignRates(memberIndex -> memberIndex, group -> BUSY_GATEWAY_RATE);
        } else if (scenario.incident() == Incident.GATEWAY_PAUSE) {
            assignRates(memberIndex -> 0, group -> PAUSING_GATEWAY_RATE);
        } else if (scenario.incident() == Incident.HALF_LOAD) {
            assignRates(memberIndex -> Math.min(memberIndex, 1), group -> STANDARD_RATE / 2);
        } else {
            assignRates(memberIndex -> 0, group -> STANDARD_RATE);
        }
    }

    List<ModelGateway> getGateways() {
        return gateways;
    }

    void startIncident() {
        if (scenario.incident().startsGateways() || scenario.isColdStart()) {
            gateways.forEach(ModelGateway::restartGateway);
        }
        if (scenario.isBurst()) {
            double heavyRate = scenario.getOverloadRate() - STANDARD_RATE - LIGHT_BURST_RATE;
            double addedRate = 0;
            for (int index = 0; index < gateways.size(); index++) {
                addedRate += 2.0
                        * (scenario.isWithinShare(gateways.get(index).memberIndex) ? LIGHT_BURST_RATE : heavyRate)
                        / GATEWAY_COUNT;
                cumulativeRates[index] += addedRate;
            }
        } else if (scenario.isOverload()) {
            double totalRate = scenario.getOverloadRate();
            double lightRate = 0.9 * scenario.getCapacity() / scenario.validatorCount();
            assignRates(
                    memberIndex -> scenario.isWithinShare(memberIndex) ? memberIndex : 0,
                    group -> group == 0 ? totalRate - lightRate * scenario.validatorCount() / 2 : lightRate);
        }
    }

    /** Submits the arrivals of one millisecond. */
    void offerLoad() {
        long nowMillis = cluster.getMillis();
        if (nowMillis < START_MILLIS || nowMillis >= ModelScenario.END_MILLIS) {
            return;
        }
        double totalRate = cumulativeRates[cumulativeRates.length - 1];
        for (double arrival = cluster.random.nextExponential();
                arrival < totalRate / 1000;
                arrival += cluster.random.nextExponential()) {
            int index = Arrays.binarySearch(cumulativeRates, cluster.random.nextDouble(totalRate));
            ModelGateway sender = gateways.get(index < 0 ? -index - 1 : index);
            long remainingMillis = GATEWAY_RESUME_MILLIS - nowMillis;
            if (scenario.incident() == Incident.GATEWAY_PAUSE
                    && remainingMillis > 0
                    && remainingMillis <= GATEWAY_PAUSE_MILLIS) {
                cluster.scheduleTask(remainingMillis, sender::submitInstruction);
            } else {
                sender.submitInstruction();
            }
        }
        long incidentMillis = nowMillis - ModelScenario.ONSET_MILLIS;
        if (scenario.incident() == Incident.FILES
                && incidentMillis >= 0
                && incidentMillis < 20_000
                && nowMillis % 20 == 0) {
            ModelGateway sender = gateways.get(gateways.size() / 2 + (int) (nowMillis / 20 % 10));
            for (int count = 0; count < 1000 / scenario.scale(); count++) {
                sender.submitInstruction();
            }
        }
    }

    private int countGateways() {
        return switch (scenario.incident()) {
            case PAUSE_WITH_BUSY_GATEWAYS -> scenario.validatorCount();
            case GATEWAY_PAUSE -> 1;
            default -> GATEWAY_COUNT / scenario.scale();
        };
    }

    private double getWeight(int gatewayIndex) {
        return scenario.incident() == Incident.UNIFORM_OVERLOAD && cluster.getMillis() >= ModelScenario.ONSET_MILLIS
                ? 1
                : 1.0 / (gatewayIndex + 1);
    }

    /** Divides the rate of each group of members among its gateways. */
    private void assignRates(IntUnaryOperator groupOfMember, IntToDoubleFunction rateOfGroup) {
        double[] groupWeights = new double[scenario.validatorCount()];
        for (int index = 0; index < gateways.size(); index++) {
            groupWeights[groupOfMember.applyAsInt(gateways.get(index).memberIndex)] += getWeight(index);
        }
        double sum = 0;
        for (int index = 0; index < gateways.size(); index++) {
            int group = groupOfMember.applyAsInt(gateways.get(index).memberIndex);
            sum += rateOfGroup.applyAsDouble(group) / scenario.scale() * getWeight(index) / groupWeights[group];
            cumulativeRates[index] = sum;
        }
    }
}
