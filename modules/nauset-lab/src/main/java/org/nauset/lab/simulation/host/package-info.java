/** When the work of a simulated process runs. */
@NullMarked
package org.nauset.lab.simulation.host;

import org.jspecify.annotations.NullMarked;
