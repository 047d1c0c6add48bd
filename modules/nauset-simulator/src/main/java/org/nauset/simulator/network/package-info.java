/** Simulated links between validators. */
@NullMarked
package org.nauset.simulator.network;

import org.jspecify.annotations.NullMarked;
