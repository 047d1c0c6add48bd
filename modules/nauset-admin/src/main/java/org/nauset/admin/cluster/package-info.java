/** Writes test clusters and runs their processes. */
@NullMarked
package org.nauset.admin.cluster;

import org.jspecify.annotations.NullMarked;
