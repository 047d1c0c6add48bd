package org.nauset.consensus.staging;

import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/** The limits on which all validators of an epoch agree, because they follow from its committee. */
public final class StagingLimits {
    /** A confirmation is valid for a unit up to this many rounds above the one with which its payload was staged. */
    public static final int MAX_AGE_ROUNDS = 96;

    /** A creator has at most so many full payloads staged. A payload waits three to four rounds. */
    public static final int OWN_WINDOW_SIZE = 5;

    /** A peer keeps that window, and the one that the creator has abandoned in a restart. */
    static final int PEER_WINDOW_SIZE = 2 * OWN_WINDOW_SIZE;

    /** Beside its own window, a peer has space for the selected payloads that the windows of the other honest validators can hold. */
    static final int MAX_STORED_SIZE = 3 * PEER_WINDOW_SIZE;

    /** What f liars can make one honest validator relay in a round, by sending small units only to it. */
    private static final int MAX_RELAYED_BYTES = 1 << 20;

    /** The signatures in their small units of one round. */
    private static final int MAX_UNPACED_ENVELOPE_COUNT = 256;

    /** A unit with only a clock lead and a root of nonces is always small. */
    private static final int MIN_SMALL_BYTES = 64;

    private static final int MAX_SMALL_BYTES = 4 << 10;

    /** A small payload has at most this part of a full one. */
    private static final int SMALL_PAYLOADS_PER_FULL = 16;

    private final ProtocolParameters parameters;
    private final int smallBytes;
    private final int smallEnvelopeCount;

    public StagingLimits(Committee committee) {
        parameters = committee.parameters();
        int liarCount = Math.max(1, committee.getFaultBound());
        int copyCount = liarCount * Math.max(1, committee.getQuorumSize() - 1);
        smallBytes = Math.clamp(
                Math.min(MAX_RELAYED_BYTES / copyCount, parameters.maxUnitBytes() / SMALL_PAYLOADS_PER_FULL),
                MIN_SMALL_BYTES,
                MAX_SMALL_BYTES);
        smallEnvelopeCount = Math.min(
                MAX_UNPACED_ENVELOPE_COUNT / liarCount, parameters.maxUnitEnvelopes() / SMALL_PAYLOADS_PER_FULL);
    }

    /** A small payload is not staged, and its unit needs no confirmation. */
    public boolean isSmall(PayloadCost cost) {
        return cost.sizeBytes() <= smallBytes && cost.envelopeCount() <= smallEnvelopeCount;
    }

    /** From 0 to 1, the part of a full payload. */
    public double computeFraction(PayloadCost cost) {
        return Math.min(
                1,
                Math.max(
                        (double) cost.sizeBytes() / parameters.maxUnitBytes(),
                        (double) cost.envelopeCount() / parameters.maxUnitEnvelopes()));
    }
}
