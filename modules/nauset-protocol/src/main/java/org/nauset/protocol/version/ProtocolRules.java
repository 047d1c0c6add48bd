package org.nauset.protocol.version;

/**
 * The behavior of one protocol version. Code calls the predicate that names the behavior on which it depends, and never
 * compares version numbers. The predicates of versions below {@link #OLDEST_VOTING_VERSION} remain because a stored
 * block is parsed under the rules of its epoch.
 */
public record ProtocolRules(int version) {
    public static final int FIRST_VERSION = 1;
    public static final int DEADLINE_VERSION = 2;
    public static final int TAG_VERSION = 3;
    public static final int SESSION_VERSION = 4;
    public static final int STAGING_VERSION = 5;

    /** The lowest version in which this release creates and signs anything. It reads the data of every version. */
    public static final int OLDEST_VOTING_VERSION = 3;

    /** The highest version that this release can run, and the one in which a new cluster starts. */
    public static final int NEWEST_VERSION = 5;

    /** The lowest version that a client must implement to work in {@link #NEWEST_VERSION}. */
    public static final int REQUIRED_CLIENT_VERSION = SESSION_VERSION;

    /** What the operators of a cluster below {@link #OLDEST_VOTING_VERSION} must do. */
    public static final String UPGRADE_STEP = "run release 0.3.0 and activate protocol version 3 first";

    public static final ProtocolRules NEWEST = new ProtocolRules(NEWEST_VERSION);

    /** False for a version of a later release, whose blocks this release cannot interpret. */
    public boolean isImplemented() {
        return version <= NEWEST_VERSION;
    }

    /** True if a validator of this release votes in this version. */
    public boolean supportsVoting() {
        return version >= OLDEST_VOTING_VERSION && isImplemented();
    }

    /** An instruction can have a deadline. */
    public boolean hasDeadlines() {
        return version >= DEADLINE_VERSION;
    }

    /** A cancellation can carry a tag. */
    public boolean hasCancellationTags() {
        return version >= TAG_VERSION;
    }

    /** The timestamps of f + 1 validators date a block, instead of a majority's. */
    public boolean datesBlocksByFaultBound() {
        return version >= TAG_VERSION;
    }

    /** Envelopes, entries and block headers have the format byte 0x84, and earlier envelope formats are skipped. */
    public boolean hasAttributes() {
        return version >= SESSION_VERSION;
    }

    /** The ledger enforces gateway sessions. */
    public boolean hasSessions() {
        return version >= SESSION_VERSION;
    }

    /** A unit carries its creator's clock in a field, instead of in a malformed envelope. */
    public boolean hasUnitClockField() {
        return version >= SESSION_VERSION;
    }

    /** Validators acknowledge the units that they have stored. */
    public boolean hasAcknowledgements() {
        return version >= SESSION_VERSION;
    }

    /** A checkpoint share is sent with its y coordinate. */
    public boolean hasShareHints() {
        return version >= SESSION_VERSION;
    }

    /** Validators grant byte credit to gateways. */
    public boolean grantsCredit() {
        return version >= SESSION_VERSION;
    }

    /** A session can ask the ledger to reject a key that a copy of its process has used. */
    public boolean hasCheckedSessions() {
        return version >= STAGING_VERSION;
    }

    /** A creator sends a payload ahead of its unit, and includes it once a quorum holds it. */
    public boolean hasStagedPayloads() {
        return version >= STAGING_VERSION;
    }
}
