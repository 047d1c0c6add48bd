/** The clients of a simulated cluster: production gateways on simulated ports, and direct submitters. */
@NullMarked
package org.nauset.simulator.workload;

import org.jspecify.annotations.NullMarked;
