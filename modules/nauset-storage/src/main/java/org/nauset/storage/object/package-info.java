/** Block files as compressed objects, and the views that read them like local files. */
@NullMarked
package org.nauset.storage.object;

import org.jspecify.annotations.NullMarked;
