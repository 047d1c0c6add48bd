/** Whether this validator may stop without stopping the cluster or losing a block. */
@NullMarked
package org.nauset.consensus.maintenance;

import org.jspecify.annotations.NullMarked;
