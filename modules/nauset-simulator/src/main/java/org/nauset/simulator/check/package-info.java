/** The invariants of a simulated cluster. */
@NullMarked
package org.nauset.simulator.check;

import org.jspecify.annotations.NullMarked;
