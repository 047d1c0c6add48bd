/** Simulated validators, which run the production core, store and submission queue. */
@NullMarked
package org.nauset.simulator.cluster;

import org.jspecify.annotations.NullMarked;
