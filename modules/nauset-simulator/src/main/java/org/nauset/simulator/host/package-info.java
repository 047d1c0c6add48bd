/** When the work of a simulated process runs. */
@NullMarked
package org.nauset.simulator.host;

import org.jspecify.annotations.NullMarked;
