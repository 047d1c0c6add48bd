/** The durable gateway, which gives each idempotency key one outcome. */
@NullMarked
package org.nauset.gateway;

import org.jspecify.annotations.NullMarked;
