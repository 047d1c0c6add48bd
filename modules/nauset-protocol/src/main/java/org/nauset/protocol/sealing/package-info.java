/** Sealed payloads, which only their parties can read, and all of them alike. docs/wire-format.md specifies the bytes. */
@NullMarked
package org.nauset.protocol.sealing;

import org.jspecify.annotations.NullMarked;
