/**
 * Creates this validator's units and follows their envelopes into blocks.
 *
 * <p>docs/protocol.md#block-time has the two bounds that {@code UnitClock} keeps. With correct clocks, an envelope
 * waits for them at most two or three rounds, and not at all while rounds take under about 450 ms. A validator whose
 * clock is ahead delays its envelopes by about six rounds less 950 ms, and wrong clocks beside slow validators delay
 * them by up to 2.1 s. An envelope whose deadline has passed by the own clock waits until its block's time is after
 * that deadline.
 *
 * <p>Only a jump of the own clock needs a majority, so f + 1 correct clocks keep block time current while other
 * validators are slow or stopped. The exception is a validator's downtime or suspension, which the monotonic clock does
 * not count. If the wrong clocks are behind by less than twice its duration plus 2 s, that validator's timestamps lag
 * by the duration, or by their offset less 1 s, until a majority confirms its clock.
 */
@NullMarked
package org.nauset.consensus.creation;

import org.jspecify.annotations.NullMarked;
