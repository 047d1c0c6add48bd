/** Verifies and compares the order that validators hold, and finds forks. */
@NullMarked
package org.nauset.admin.audit;

import org.jspecify.annotations.NullMarked;
