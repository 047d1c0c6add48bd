package org.nauset.gateway.internal.journal;

import org.nauset.protocol.encoding.Bytes;

/** An instruction whose receipt is not in the journal. */
public record PendingRow(KeyBinding binding, Bytes payload, boolean isCancelRequested) {}
