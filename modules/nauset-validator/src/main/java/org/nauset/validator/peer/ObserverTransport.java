package org.nauset.validator.peer;

import java.util.function.Function;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;

/** An observer's links to the validators. The methods that this interface adds are thread-safe. */
public interface ObserverTransport extends NodeTransport {
    @FunctionalInterface
    interface Factory {
        /**
         * @param frameVerifier throws a MalformedException to reject a frame
         * @param onInput runs when pollInputs has something to deliver
         */
        ObserverTransport createTransport(Function<Bytes, VerifiedMessage> frameVerifier, Runnable onInput);
    }

    /** Counts the connected validators, and gives the most common error of the others. */
    String describeLinks();

    /**
     * True if the validator has recently reported a higher height, or waits at the cluster's. Also true until the first
     * connection attempt has ended, because that shows no failure.
     */
    boolean isAdvancing(int memberIndex);

    long getReceivedBytes();
}
