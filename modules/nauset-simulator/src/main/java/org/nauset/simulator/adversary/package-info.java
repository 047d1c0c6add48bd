/** The lying actions. They decorate a production core, in the simulator and in real processes alike. */
@NullMarked
package org.nauset.simulator.adversary;

import org.jspecify.annotations.NullMarked;
