package org.nauset.simulator.durable;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.encoding.Bytes;

/** What a caller asks of a durable gateway. Only a submission has a payload and a deadline. */
record Call(
        Request.Kind kind,
        String key,
        Bytes payload,
        @Nullable Instant deadline) {}
