/** Prometheus metrics for every Nauset process. */
@NullMarked
package org.nauset.metrics;

import org.jspecify.annotations.NullMarked;
