package org.nauset.client.reader.internal;

/** The effects of a {@link SourceSelector}. No method calls back into the selector before it returns. */
interface ReaderPort {
    /** Connects if necessary. The result is one call of handleStatus or handleStatusFailure. */
    void requestStatus(int validatorIndex);

    /** A validator has at most one stream. It yields consecutive verified blocks until it fails or is closed. */
    void openStream(int validatorIndex, long fromPosition);

    void setStreamPaused(int validatorIndex, boolean isPaused);

    void closeStream(int validatorIndex);

    /** Discards the result of a status request in progress. */
    void closeConnection(int validatorIndex);

    /** Blocks are delivered in position order, without gaps or repeats. */
    void deliverBlock(VerifiedBlock block);
}
