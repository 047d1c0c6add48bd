package org.nauset.client.inbox;

import java.util.List;
import org.nauset.protocol.block.Checkpoint;

/** The verified entries that one block adds to an inbox, without those below the ordinal that the reader asked for. Never empty. */
public record InboxBlock(Checkpoint checkpoint, List<InboxEntry> entries) {}
