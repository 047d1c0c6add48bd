package org.nauset.protocol.sealing;

/** The result of opening a payload. All parties that hold their key get the same one. */
public enum PayloadStatus {
    /** The payload is not sealed, or was decrypted. */
    VALID,
    /** The sender sealed it incorrectly. No party reads a plaintext, so it settles nothing. */
    INVALID,
    /** The keyring has neither a party's private key nor the seed. This is undecided, not a rejection. */
    KEY_UNAVAILABLE
}
