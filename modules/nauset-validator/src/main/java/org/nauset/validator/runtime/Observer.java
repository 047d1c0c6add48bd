package org.nauset.validator.runtime;

import org.nauset.protocol.encoding.Bytes;
import org.nauset.validator.config.ObserverSettings;
import org.nauset.validator.peer.ObserverTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running observer: it follows, verifies and stores the order, and serves readers. It holds no key that could sign a unit. */
public final class Observer extends Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Observer.class);

    public static final String NAME = "the observer";

    private Observer(ObserverSettings settings, ObserverTransport.Factory transportFactory, Termination termination) {
        super(
                termination,
                resources -> new ObserverAssembly(settings, termination, resources).startObserver(transportFactory));
        LOGGER.info(
                "{} listens on clientAddress={}, metricsAddress={}; its readers need observer_public_key={}",
                NAME,
                settings.clientListenAddress(),
                settings.metricsListenAddress(),
                Bytes.wrap(settings.readerKey().getPublicKey()).toHex());
    }

    /**
     * Starts an observer inside this JVM, and returns once it has replayed its log and opened its ports. The store then durably
     * lacks a signing record.
     *
     * @throws IllegalStateException if it cannot start; the cause has been logged
     */
    public static Observer start(ObserverSettings settings, ObserverTransport.Factory transportFactory) {
        return new Observer(settings, transportFactory, new Termination(NAME));
    }
}
