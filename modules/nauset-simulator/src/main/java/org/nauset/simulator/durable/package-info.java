/** Durable gateways in a seeded run: their instances, journals, callers and faults, and the checker of their promises. */
@NullMarked
package org.nauset.simulator.durable;

import org.jspecify.annotations.NullMarked;
