/** One dealer's verifiable sharing of both threshold keys. The genesis ceremony and resharing both use it. */
@NullMarked
package org.nauset.consensus.dealing;

import org.jspecify.annotations.NullMarked;
