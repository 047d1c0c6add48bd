package org.nauset.client.gateway;

import org.nauset.protocol.block.Receipt;

/** How an instruction ended, and the verified receipt that proves it. */
public record Outcome(Status status, Receipt receipt) {
    /** Only FINAL means that the instruction is in the order. With any other status it never will be. */
    public enum Status {
        FINAL,
        /** A cancellation took the sequence number. */
        CANCELLED,
        /** The gateway's revocation became final first; the receipt is the revocation's. */
        REVOKED,
        /** Another instruction, signed with the same key, took the sequence number. */
        CONFLICT,
        /** It was ordered in a block with a time after its deadline; the receipt is that of a cancellation. */
        EXPIRED,
        /** A recipient could not receive it; the receipt has the kind undeliverable. */
        UNDELIVERABLE
    }
}
