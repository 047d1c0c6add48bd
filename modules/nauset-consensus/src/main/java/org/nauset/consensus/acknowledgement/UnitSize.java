package org.nauset.consensus.acknowledgement;

/** A unit's payload bytes and envelopes. */
record UnitSize(int payloadBytes, int envelopeCount) {}
