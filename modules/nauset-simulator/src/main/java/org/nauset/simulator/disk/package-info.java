/** An in-memory disk with power losses, damage and a capacity limit. */
@NullMarked
package org.nauset.simulator.disk;

import org.jspecify.annotations.NullMarked;
