package org.nauset.lab.trace;

/** The kinds of lines in a trace. A line has the code, the Unix milliseconds and the listed values. Indexes are committee indexes. */
enum TraceEvent {
    /** Own index, quorum size, and 1 if the validator is honest. */
    EPOCH_START('I'),
    /** The milliseconds since the end of the warm-up. */
    FAULT_TIME('Z'),
    /** Round. The core has chosen the parents. */
    UNIT_STARTED('C'),
    /** Round, payload bytes, and the bitmap of the strong parents in words of 64 bits, lowest first. */
    UNIT_SIGNED('W'),
    /** Round, and the round with which its payload was staged or 0. The unit is durable. */
    UNIT_SENT('B'),
    /** Creator, round, sender, payload bytes in the message, and the milliseconds that it has then waited for the core. */
    UNIT_RECEIVED('N'),
    /** Creator, round, payload bytes. */
    UNIT_ADMITTED('A'),
    /** Creator, round. */
    UNIT_LINKABLE('L'),
    /** Round, payload bytes. The first copy of an own staged payload. */
    PAYLOAD_SENT('G'),
    /** As UNIT_RECEIVED. The round of a pipelined payload is 0. */
    PAYLOAD_RECEIVED('P'),
    /** Creator, round, flags. An own vote for a staged payload leaves. */
    VOTE_SENT('H'),
    /** Round, last voter. A quorum has voted for an own staged payload. */
    PAYLOAD_HELD('Q'),
    /** Round, last voter. A quorum has confirmed it. */
    PAYLOAD_CONFIRMED('V'),
    /** Height. */
    BATCH_DECIDED('D'),
    /** Height. */
    SHARE_SENT('S'),
    /** Height, entry count. */
    BLOCK_CERTIFIED('K'),
    /** Round, height. An own unit is in a certified block. */
    UNIT_CERTIFIED('O');

    private final char code;

    TraceEvent(char code) {
        this.code = code;
    }

    char getCode() {
        return code;
    }
}
