/** The clients of a simulated cluster: production gateways on simulated ports, and direct submitters. */
@NullMarked
package org.nauset.lab.simulation.workload;

import org.jspecify.annotations.NullMarked;
