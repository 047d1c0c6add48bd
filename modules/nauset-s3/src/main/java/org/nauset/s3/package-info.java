/** The only code that uses the AWS SDK. */
@NullMarked
package org.nauset.s3;

import org.jspecify.annotations.NullMarked;
