package org.nauset.consensus.ledger;

import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.encoding.Digest;

/** The inboxes' lengths and the key directory's digest after one block. */
public record InboxState(InboxLengths lengths, Digest directoryDigest) {}
