/** The deterministic whole-cluster simulation and its commands. */
@NullMarked
package org.nauset.simulator;

import org.jspecify.annotations.NullMarked;
