/** Seeded fault schedules. */
@NullMarked
package org.nauset.simulator.fault;

import org.jspecify.annotations.NullMarked;
