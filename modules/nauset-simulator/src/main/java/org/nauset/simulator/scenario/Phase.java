package org.nauset.simulator.scenario;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An interval of the load, in seconds after the warm-up, in which no fault or burst starts or ends. */
public record Phase(int fromSecond, int untilSecond, List<String> activeActions) {
    /** Failover and resends end within this time after a fault starts or ends; it equals one latency window. */
    private static final int SETTLING_SECONDS = 10;

    /** Returns the start of the part after the onset, or untilSecond if there is none. */
    public int getSettledSecond() {
        return Math.min(untilSecond, fromSecond + SETTLING_SECONDS);
    }

    /** Returns the starts of the phases and of their settled parts, and the end of the last if it has no such part. */
    public static List<Integer> listBoundarySeconds(Scenario scenario) {
        return computePhases(scenario).stream()
                .flatMap(phase -> Stream.of(phase.fromSecond, phase.getSettledSecond()))
                .distinct()
                .toList();
    }

    /** Divides the whole measured load. Rounds the times of faults and bursts outward to whole seconds. */
    public static List<Phase> computePhases(Scenario scenario) {
        int loadEndSecond = (int) Math.ceil(scenario.load().durationSeconds());
        TreeSet<Integer> boundaries = new TreeSet<>(List.of(0, loadEndSecond));
        for (Phase event : listEvents(scenario)) {
            boundaries.add(Math.min(loadEndSecond, event.fromSecond));
            boundaries.add(Math.min(loadEndSecond, event.untilSecond));
        }
        List<Integer> seconds = List.copyOf(boundaries);
        return IntStream.range(1, seconds.size())
                .mapToObj(i -> new Phase(seconds.get(i - 1), seconds.get(i), findActions(scenario, seconds.get(i - 1))))
                .toList();
    }

    /** Returns the names of the faults that are active in {@code second}, and "burst" during a burst. */
    public static List<String> findActions(Scenario scenario, int second) {
        return listEvents(scenario).stream()
                .filter(event -> event.fromSecond <= second && second < event.untilSecond)
                .flatMap(event -> event.activeActions.stream())
                .distinct()
                .toList();
    }

    private static List<Phase> listEvents(Scenario scenario) {
        return Stream.concat(
                        scenario.faults().stream()
                                .map(fault -> createEvent(
                                        fault.atSeconds(),
                                        fault.untilSeconds(),
                                        fault.action().getName())),
                        scenario.load().bursts().stream()
                                .map(burst -> createEvent(burst.atSeconds(), burst.untilSeconds(), "burst")))
                .toList();
    }

    private static Phase createEvent(double atSeconds, double untilSeconds, String name) {
        return new Phase((int) Math.max(0, atSeconds), (int) Math.ceil(untilSeconds), List.of(name));
    }
}
