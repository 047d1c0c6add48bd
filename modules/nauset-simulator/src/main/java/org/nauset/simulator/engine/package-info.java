/** Simulated time, seeded randomness, tracing and coverage counters. */
@NullMarked
package org.nauset.simulator.engine;

import org.jspecify.annotations.NullMarked;
