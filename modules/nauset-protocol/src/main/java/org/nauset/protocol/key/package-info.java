/** Where private keys are: in files, or in an HSM that the module nauset-pkcs11 reaches. */
@NullMarked
package org.nauset.protocol.key;

import org.jspecify.annotations.NullMarked;
