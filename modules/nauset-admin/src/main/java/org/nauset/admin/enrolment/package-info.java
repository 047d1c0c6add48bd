/** The files of an enrolled client. */
@NullMarked
package org.nauset.admin.enrolment;

import org.jspecify.annotations.NullMarked;
