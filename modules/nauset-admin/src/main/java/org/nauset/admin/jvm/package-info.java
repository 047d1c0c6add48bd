/** The JVM command line of a validator. */
@NullMarked
package org.nauset.admin.jvm;

import org.jspecify.annotations.NullMarked;
