package org.nauset.admin;

import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.NetworkAddress;

/** The options are invalid whatever the files and the cluster hold. The command exits with 2. */
public final class UsageException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UsageException(String message) {
        super(message);
    }

    public static NetworkAddress parseAddressOption(String text) {
        try {
            return NetworkAddress.parse(text);
        } catch (IllegalArgumentException exception) {
            throw new UsageException(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns value. */
    public static long checkOptionRange(String name, long value, long minimum, long maximum) {
        try {
            return MalformedException.checkRange(name, value, minimum, maximum);
        } catch (MalformedException exception) {
            throw new UsageException(String.valueOf(exception.getMessage()));
        }
    }
}
