/** What the clients of one process have learned about each validator and about the cluster's progress. */
@NullMarked
package org.nauset.client.internal.routing;

import org.jspecify.annotations.NullMarked;
