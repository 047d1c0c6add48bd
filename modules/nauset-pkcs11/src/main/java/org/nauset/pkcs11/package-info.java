/** Keys in an HSM, through its PKCS#11 library. */
@NullMarked
package org.nauset.pkcs11;

import org.jspecify.annotations.NullMarked;
