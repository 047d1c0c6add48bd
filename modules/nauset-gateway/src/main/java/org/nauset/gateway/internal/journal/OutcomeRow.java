package org.nauset.gateway.internal.journal;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;

/**
 * A decided key.
 *
 * @param receipt null if the validators pruned it before the journal had it
 * @param isRecovered true if the key was matched to an orphan
 */
public record OutcomeRow(KeyBinding binding, @Nullable Receipt receipt, boolean isRecovered) {}
