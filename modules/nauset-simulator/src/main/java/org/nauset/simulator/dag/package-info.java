/** The production ordering rule applied to the DAGs of model/generate_scenarios.py. */
@NullMarked
package org.nauset.simulator.dag;

import org.jspecify.annotations.NullMarked;
