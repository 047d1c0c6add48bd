package org.nauset.consensus.resharing;

import org.nauset.consensus.dealing.CommitmentPair;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** A verified dealing, with this validator's values. */
record ReceivedDealing(Digest commitmentsDigest, CommitmentPair commitments, SharePair shares, Bytes acknowledgement) {}
