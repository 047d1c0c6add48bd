package org.nauset.client.reader.internal;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.reader.ReaderStatistics;

/**
 * Decides which validators a reader streams from. Deterministic, and for one thread; times are milliseconds since the
 * start. A source is a stream that covers the next missing position.
 *
 * <ul>
 *   <li>STREAMING: there is one source, and a failed one is replaced at once. When the {@link DelayMeter delay} reaches
 *       the timeout, the state becomes RACING.
 *   <li>RACING: each block is taken from the first source that supplies it. At each step, slow sources are closed, since
 *       they share the reader's link, and a wave of challengers is added if the delay has grown. When the delay is below the
 *       timeout, the last supplier remains and the state becomes STREAMING. The same happens when no number of sources
 *       helps; the reader's own link is then the limit, and the timeout grows.
 *   <li>SEARCHING: retention has deleted the position at an honest validator. Every validator is connected, and each that claims the
 *       position is a source until it fails. The first block, or the owner's conclusion, makes the state STREAMING.
 * </ul>
 *
 * <p>A source that gains time is not late, but may still be far slower than the others. So a reader that stays behind also races a random
 * challenger against it every few seconds.
 *
 * <p>Unless it is searching, a reader that is far behind distant validators also reads later ranges from other validators. A later
 * range never keeps its validator from becoming a source, because no other may have the next missing position.
 */
final class SourceSelector {
    /** Above the differences between honest validators; five steps and a poll interval stay below 3 s. */
    private static final long STEP_MILLIS = 400;
    /** Six doubling waves reach every standby of 150 validators; two more let the last streams deliver. */
    private static final int MAX_WAVE_COUNT = 8;

    private static final int TIMEOUT_GROWTH_FACTOR = 4;
    private static final long MAX_TIMEOUT_MILLIS = 60_000;

    /** Four times what one connection carries per round trip, which is wasted at a range's end. */
    private static final long RANGE_BYTES = 8 << 20;
    /** Default TCP buffers carry about 2 MiB per round trip, so one stream per this many milliseconds gives 1 Gbit/s. */
    private static final long ROUND_TRIP_MILLIS_PER_STREAM = 16;

    private static final int MAX_RANGE_COUNT = 10;
    /** Sources pause at this many bytes that the application could take. */
    private static final long MAX_DELIVERED_BYTES = 16 << 20;
    /** Later ranges pause at this many buffered bytes. */
    private static final long MAX_TOTAL_BYTES = 96 << 20;

    /** The lag from which a source is challenged, and the shortest interval between two challenges. */
    private static final long CHALLENGE_INTERVAL_MILLIS = 5000;

    /** Covers a distant challenger's slow start. If the reader's link is the limit, challenges take about 6% of it. */
    private static final long CHALLENGE_MILLIS = 1000;

    /** Half of 1 Gbit/s. No challenger would be much faster. */
    private static final long SUFFICIENT_BYTES_PER_MILLI = 62_500;

    private enum State {
        STREAMING,
        RACING,
        SEARCHING
    }

    private final ReaderPort port;
    private final RandomGenerator random;
    private final StandbyPool pool;
    private final BlockBuffer buffer;
    private final DelayMeter meter = new DelayMeter();
    /** By validator index, oldest first. */
    private final Map<Integer, EntryStream> streams = new LinkedHashMap<>();

    private State state = State.STREAMING;
    private long timeoutMillis = STEP_MILLIS;

    /** The next missing position when the timeout last grew. */
    private long timeoutPosition = -1;

    private int targetSourceCount = 1;
    private int waveCount;
    private long stepStartMillis;
    private long waveDelayMillis;
    /** The source that remains if the race ends now. */
    private @Nullable EntryStream leader;
    /** The entries in RANGE_BYTES, judged by the last block; 0 before the first. */
    private long rangeEntryCount;

    /** The connections to the only validator, or 0 if the reader is not pinned. */
    private int pinnedLinkCount;

    /** Since when the sources have been measured for the next challenge, what they have supplied, and whether the application has paused them. */
    private long measurementMillis;

    private long measuredBytes;
    private boolean hasPaused;
    private @Nullable ReaderLink challenger;
    private long nextChallengeMillis = CHALLENGE_INTERVAL_MILLIS;
    private int supplierIndex = -1;
    private long raceCount;
    private long failureCount;
    private long receivedBytes;

    /** @param validators in order of preference; the reader returns to the first preferredCount after a fault */
    SourceSelector(
            List<Integer> validators,
            int preferredCount,
            int faultBound,
            long fromPosition,
            ReaderPort port,
            RandomGenerator random) {
        this.port = port;
        this.random = random;
        pool = new StandbyPool(port, random);
        buffer = new BlockBuffer(fromPosition, port::deliverBlock);
        changeValidators(validators, preferredCount, faultBound, index -> false);
    }

    /** For a reader of one validator. The indexes then number its connections, of which only 0 is permanent. */
    static SourceSelector createPinned(long fromPosition, ReaderPort port, RandomGenerator random) {
        SourceSelector selector = new SourceSelector(List.of(0), 1, 0, fromPosition, port, random);
        selector.pinnedLinkCount = 1;
        return selector;
    }

    /** Applies a new epoch. Only the validators for which isUnchanged holds keep their connections. */
    void changeValidators(List<Integer> validators, int preferredCount, int faultBound, IntPredicate isUnchanged) {
        closeStreams(stream -> !isUnchanged.test(stream.link.validatorIndex));
        pool.changeValidators(validators, preferredCount, Math.max(faultBound + 1, MAX_RANGE_COUNT), isUnchanged);
    }

    void setSearching(boolean isSearching, long nowMillis) {
        if (isSearching == (state == State.SEARCHING)) {
            return;
        }
        pool.setConnectsAll(isSearching);
        if (isSearching) {
            state = State.SEARCHING;
            targetSourceCount = Integer.MAX_VALUE;
            closeStreams(stream -> !isSource(stream));
        } else {
            meter.resetDelay();
            finishRace(nowMillis);
        }
    }

    /** Makes every decision. Call it after each event, and several times per step. */
    void advanceTime(long nowMillis) {
        boolean isBufferFull = buffer.getDeliveredBytes() >= MAX_DELIVERED_BYTES;
        if (pinnedLinkCount > 0) {
            resizePinnedPool();
        }
        pool.pollLinks(nowMillis);
        meter.updateDelay(buffer, isBufferFull, nowMillis);
        closeFinishedRanges(nowMillis);
        updateState(isBufferFull, nowMillis);
        openSources(nowMillis);
        challengeSourceIfDue(isBufferFull, nowMillis);
        openNextRange(nowMillis);
        for (EntryStream stream : streams.values()) {
            boolean isPaused = isSource(stream) ? isBufferFull : buffer.getTotalBytes() >= MAX_TOTAL_BYTES;
            if (stream.isPaused != isPaused) {
                stream.isPaused = isPaused;
                port.setStreamPaused(stream.link.validatorIndex, isPaused);
            }
        }
    }

    /** @param certifiedPosition the end of the validator's checkpoint; verified if above all earlier ones */
    void handleStatus(int validatorIndex, long certifiedPosition, long nowMillis) {
        ReaderLink link = pool.getLink(validatorIndex);
        pool.recordStatus(link, certifiedPosition, nowMillis);
        meter.recordProof(certifiedPosition, nowMillis);
        if (state == State.STREAMING
                && link.isPreferred
                && !link.isSuspect(nowMillis)
                && certifiedPosition >= link.expectedPosition
                && streams.size() == 1) {
            closeStreams(stream -> !stream.link.isPreferred);
        }
        link.expectedPosition = meter.getCertifiedPosition();
    }

    /** Returns false if the failure says nothing about the validator, because a paused stream blocks the reply. */
    boolean handleStatusFailure(int validatorIndex, long nowMillis) {
        EntryStream stream = streams.get(validatorIndex);
        if (stream == null) {
            handleFailure(validatorIndex, nowMillis);
            return true;
        }
        // On a slow link the reply waits behind entries, so only its own failure or a race ends a stream.
        pool.repeatStatusRequest(stream.link, nowMillis);
        return !stream.isPaused;
    }

    /** The validator has ended its stream or sent invalid data. */
    void handleFailure(int validatorIndex, long nowMillis) {
        failureCount++;
        closeStreams(stream -> stream.link.validatorIndex == validatorIndex);
        pool.disconnectLink(pool.getLink(validatorIndex), nowMillis);
    }

    /** @param block the stream's next block, whole and verified */
    void handleBlock(int validatorIndex, VerifiedBlock block, long nowMillis) {
        EntryStream stream = Objects.requireNonNull(streams.get(validatorIndex));
        boolean isSource = isSource(stream);
        meter.recordProof(block.getEndPosition(), nowMillis);
        long progressMillis = stream.recordBlock(block);
        if (buffer.addBlock(block)) {
            meter.recordProgress(progressMillis);
            measuredBytes += block.sizeBytes();
            if (isSource) {
                leader = stream;
                supplierIndex = validatorIndex;
            }
        }
        stream.link.failureCount = 0;
        rangeEntryCount =
                Math.max(block.entries().size(), RANGE_BYTES * block.entries().size() / block.sizeBytes());
    }

    void addReceivedBytes(long sizeBytes) {
        receivedBytes += sizeBytes;
    }

    void handleConsumption(VerifiedBlock block) {
        buffer.recordConsumption(block);
    }

    /** The lowest position that no stream has supplied. */
    long getReceivedPosition() {
        return buffer.getReceivedPosition();
    }

    /** Whether the validator's stream covers the next missing position. */
    boolean hasSource(int validatorIndex) {
        return hasStream(validatorIndex, this::isSource);
    }

    /** Whether a validator answers, and the reader is exactly at the newest verified end. An idle source may be silent. */
    boolean isUpToDate() {
        return buffer.getReceivedPosition() == meter.getCertifiedPosition()
                && pool.listConnectedLinks().anyMatch(link -> link.hasReplied);
    }

    /** @param pinnedIndex the validator behind every index, or null */
    ReaderStatistics createStatistics(@Nullable Integer pinnedIndex, long nowMillis) {
        return new ReaderStatistics(
                meter.getCertifiedPosition(),
                meter.computeLagMillis(buffer.getConsumedPosition(), nowMillis),
                buffer.getTotalBytes(),
                pinnedIndex == null || supplierIndex < 0 ? supplierIndex : pinnedIndex,
                streams.size(),
                (int) pool.listConnectedLinks().filter(link -> link.hasReplied).count(),
                raceCount,
                failureCount,
                receivedBytes);
    }

    private void updateState(boolean isBufferFull, long nowMillis) {
        if (meter.computeLagMillis(buffer.getReceivedPosition(), nowMillis) < STEP_MILLIS) {
            timeoutMillis = STEP_MILLIS;
        }
        boolean isLate = pinnedLinkCount == 0 && !isBufferFull && meter.getDelayMillis() >= timeoutMillis;
        if (state == State.STREAMING) {
            if (isLate
                    && !listCandidates(buffer.getReceivedPosition(), this::isSource, nowMillis)
                            .isEmpty()) {
                state = State.RACING;
                raceCount++;
                leader = null;
                startStep(true, nowMillis);
            }
        } else if (state == State.RACING && nowMillis - stepStartMillis >= STEP_MILLIS) {
            if (!isLate) {
                finishRace(nowMillis);
            } else if (waveCount < MAX_WAVE_COUNT) {
                long progressMillis = listSources().stream()
                        .mapToLong(stream -> stream.stepProgressMillis)
                        .sum();
                closeSlowSources(nowMillis);
                startStep(progressMillis < STEP_MILLIS, nowMillis);
            } else {
                // A race may discard an incomplete block, so the timeout must grow until one block fits into it.
                timeoutMillis = Math.min(
                        Math.max(
                                MAX_TIMEOUT_MILLIS,
                                buffer.getReceivedPosition() == timeoutPosition ? 2 * timeoutMillis : 0),
                        timeoutMillis * TIMEOUT_GROWTH_FACTOR);
                timeoutPosition = buffer.getReceivedPosition();
                meter.resetDelay();
                finishRace(nowMillis);
            }
        }
    }

    /** Keeps the fastest source, and those whose first block is too recent for a measurement. */
    private void closeSlowSources(long nowMillis) {
        List<EntryStream> slowSources = listSources().stream()
                .filter(stream -> stream.isMeasured)
                .sorted(Comparator.comparingLong(stream -> -stream.stepProgressMillis))
                .skip(1)
                .filter(stream -> stream.stepProgressMillis < DelayMeter.MIN_SPEED * STEP_MILLIS)
                .toList();
        rejectSources(slowSources, nowMillis);
    }

    /** @param isLinkIdle whether all sources together supplied less than the load, so that more cannot crowd them out */
    private void startStep(boolean isLinkIdle, long nowMillis) {
        stepStartMillis = nowMillis;
        listSources().forEach(EntryStream::startStep);
        targetSourceCount = Math.max(1, listSources().size());
        if (waveCount == 0 || meter.getDelayMillis() >= waveDelayMillis + STEP_MILLIS / 2) {
            waveDelayMillis = meter.getDelayMillis();
            targetSourceCount += isLinkIdle ? 1 << waveCount : 2;
            waveCount++;
        }
    }

    private void finishRace(long nowMillis) {
        state = State.STREAMING;
        waveCount = 0;
        targetSourceCount = 1;
        // Only a source that started before the leader has shown that it is worse.
        rejectSources(
                listSources().stream()
                        .takeWhile(stream -> !stream.equals(leader))
                        .toList(),
                nowMillis);
        // All standbys but one may be liars, so a new one replaces a challenger that has lost.
        rejectSources(
                listSources().stream()
                        .filter(stream ->
                                stream.link.equals(challenger) && !stream.equals(leader) && !stream.link.isPreferred)
                        .toList(),
                nowMillis);
        challenger = null;
        long endPosition = leader == null ? Long.MAX_VALUE : leader.endPosition;
        closeStreams(stream -> isSource(stream) && stream.endPosition <= endPosition && !stream.equals(leader));
    }

    private void closeFinishedRanges(long nowMillis) {
        if (state == State.RACING && leader != null && leader.endPosition <= buffer.getReceivedPosition()) {
            meter.resetDelay();
            finishRace(nowMillis);
        }
        closeStreams(stream -> Math.max(stream.position, buffer.getReceivedPosition()) >= stream.endPosition);
    }

    private void rejectSources(List<EntryStream> sources, long nowMillis) {
        closeStreams(sources::contains);
        sources.forEach(stream -> pool.disconnectLink(stream.link, nowMillis));
    }

    private void openSources(long nowMillis) {
        long position = buffer.getReceivedPosition();
        for (int sourceCount = listSources().size(); sourceCount < targetSourceCount; sourceCount++) {
            // Only the first source may be a validator that has not shown the position.
            List<ReaderLink> candidates = listCandidates(sourceCount == 0 ? -1 : position, this::isSource, nowMillis);
            if (candidates.isEmpty()) {
                return;
            }
            // Liars can be the nearest validators, so later challengers are the newest standbys, which are random.
            openSource(waveCount < 2 ? candidates.get(0) : selectNewestLink(candidates));
        }
    }

    private static ReaderLink selectNewestLink(List<ReaderLink> candidates) {
        return Collections.max(candidates, Comparator.comparingLong(candidate -> candidate.connectMillis));
    }

    private void openSource(ReaderLink link) {
        closeStreams(stream -> stream.link.equals(link));
        long endPosition = streams.values().stream()
                .mapToLong(stream -> isSource(stream) ? stream.endPosition : stream.position)
                .reduce(buffer.getGapEndPosition(), Math::min);
        EntryStream stream = openStream(link, buffer.getReceivedPosition(), endPosition);
        leader = leader == null ? stream : leader;
    }

    /** The times and the challengers are random, so that liars can neither foresee a challenge nor supply most challengers. */
    private void challengeSourceIfDue(boolean isBufferFull, long nowMillis) {
        hasPaused |= isBufferFull;
        if (nowMillis < nextChallengeMillis) {
            return;
        }
        long position = buffer.getReceivedPosition();
        boolean isSlow = state == State.STREAMING
                && pinnedLinkCount == 0
                && !hasPaused
                && meter.computeLagMillis(position, nowMillis) >= CHALLENGE_INTERVAL_MILLIS
                && measuredBytes < SUFFICIENT_BYTES_PER_MILLI * (nowMillis - measurementMillis);
        List<ReaderLink> candidates = isSlow ? listCandidates(position, stream -> true, nowMillis) : List.of();
        if (!candidates.isEmpty()) {
            state = State.RACING;
            raceCount++;
            stepStartMillis = nowMillis + CHALLENGE_MILLIS - STEP_MILLIS;
            listSources().forEach(EntryStream::startStep);
            challenger = selectNewestLink(candidates);
            openSource(challenger);
        }
        nextChallengeMillis = nowMillis + CHALLENGE_INTERVAL_MILLIS + random.nextLong(CHALLENGE_INTERVAL_MILLIS);
        hasPaused = false;
        measurementMillis = nowMillis;
        measuredBytes = 0;
    }

    /** Limits the open-ended streams to one more range, and gives the rest to another validator. */
    private void openNextRange(long nowMillis) {
        List<EntryStream> lastStreams = streams.values().stream()
                .filter(stream -> stream.endPosition == Long.MAX_VALUE)
                .toList();
        if (lastStreams.isEmpty() || rangeEntryCount == 0 || state == State.SEARCHING) {
            return;
        }
        long position = rangeEntryCount
                + lastStreams.stream()
                        .mapToLong(stream -> stream.position)
                        .reduce(buffer.getReceivedPosition(), Math::max);
        // The backlog of a failover is not split: progress in a later range would conceal the delay of the first.
        long minBacklogCount = isSource(lastStreams.get(0)) ? MAX_RANGE_COUNT * rangeEntryCount : 0;
        if (position + minBacklogCount >= meter.getCertifiedPosition()
                || position - buffer.getConsumedPosition() >= MAX_TOTAL_BYTES / RANGE_BYTES * rangeEntryCount) {
            return;
        }
        List<ReaderLink> candidates = listCandidates(position, stream -> true, nowMillis);
        long roundTripMillis = streams.values().stream()
                .mapToLong(stream -> stream.link.roundTripMillis)
                .reduce(ReaderLink.UNKNOWN_ROUND_TRIP, Math::min);
        if (!candidates.isEmpty() && streams.size() < computeRangeCount(roundTripMillis)) {
            lastStreams.forEach(stream -> stream.endPosition = position);
            openStream(candidates.get(0), position, Long.MAX_VALUE);
        }
    }

    /** TCP's window limits each connection, so the ranges of one distant validator need several. */
    private void resizePinnedPool() {
        long backlogCount = meter.getCertifiedPosition() - buffer.getReceivedPosition();
        int linkCount = backlogCount <= 0 ? 1 : pinnedLinkCount;
        if (rangeEntryCount > 0 && backlogCount > MAX_RANGE_COUNT * rangeEntryCount) {
            linkCount = Math.max(linkCount, computeRangeCount(pool.getLink(0).roundTripMillis));
        }
        if (linkCount != pinnedLinkCount) {
            pinnedLinkCount = linkCount;
            changeValidators(IntStream.range(0, linkCount).boxed().toList(), 1, 0, index -> index < pinnedLinkCount);
        }
    }

    private static int computeRangeCount(long roundTripMillis) {
        return roundTripMillis == ReaderLink.UNKNOWN_ROUND_TRIP
                ? 1
                : (int) Math.min(MAX_RANGE_COUNT, 1 + roundTripMillis / ROUND_TRIP_MILLIS_PER_STREAM);
    }

    /**
     * The idle, trusted links that have certified position, preferred and near ones first. If there is none, the least suspect
     * link that has certified it, unless isRequired holds for its stream.
     */
    private List<ReaderLink> listCandidates(long position, Predicate<EntryStream> isRequired, long nowMillis) {
        List<ReaderLink> links = pool.listConnectedLinks()
                .filter(link -> link.certifiedPosition > position && !hasStream(link.validatorIndex, isRequired))
                .sorted(Comparator.comparingLong(link -> link.isPreferred ? -1 : link.roundTripMillis))
                .toList();
        List<ReaderLink> trustedLinks = links.stream()
                .filter(link -> !link.isSuspect(nowMillis) && !streams.containsKey(link.validatorIndex))
                .toList();
        return trustedLinks.isEmpty()
                ? links.stream().min(Comparator.comparingLong(link -> link.suspectUntilMillis)).stream()
                        .toList()
                : trustedLinks;
    }

    private EntryStream openStream(ReaderLink link, long position, long endPosition) {
        EntryStream stream = new EntryStream(link, position, endPosition);
        streams.put(link.validatorIndex, stream);
        port.openStream(link.validatorIndex, position);
        return stream;
    }

    private void closeStreams(Predicate<EntryStream> condition) {
        for (EntryStream stream : streams.values().stream().filter(condition).toList()) {
            streams.remove(stream.link.validatorIndex);
            port.closeStream(stream.link.validatorIndex);
        }
        if (leader != null && !streams.containsValue(leader)) {
            leader = listSources().stream()
                    .max(Comparator.comparingLong(stream -> stream.position))
                    .orElse(null);
        }
    }

    private boolean hasStream(int validatorIndex, Predicate<EntryStream> condition) {
        EntryStream stream = streams.get(validatorIndex);
        return stream != null && condition.test(stream);
    }

    private List<EntryStream> listSources() {
        return streams.values().stream().filter(this::isSource).toList();
    }

    private boolean isSource(EntryStream stream) {
        return stream.position <= buffer.getReceivedPosition();
    }
}
