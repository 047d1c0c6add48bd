/** Scenario files: cluster size, network, load and faults. */
@NullMarked
package org.nauset.simulator.scenario;

import org.jspecify.annotations.NullMarked;
