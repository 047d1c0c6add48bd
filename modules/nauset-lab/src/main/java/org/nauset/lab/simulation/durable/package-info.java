/** Durable gateways in a seeded run: their instances, journals, callers and faults, and the checker of their promises. */
@NullMarked
package org.nauset.lab.simulation.durable;

import org.jspecify.annotations.NullMarked;
