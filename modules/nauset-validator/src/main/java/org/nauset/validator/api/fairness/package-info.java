/** Divides the client API's resources and CPU time among members, and a member's part among its keys. */
@NullMarked
package org.nauset.validator.api.fairness;

import org.jspecify.annotations.NullMarked;
