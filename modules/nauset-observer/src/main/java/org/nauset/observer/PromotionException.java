package org.nauset.observer;

/** A promotion or demotion was refused, or has not completed. The message is for the operator. */
public final class PromotionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    PromotionException(String message) {
        super(message);
    }
}
