package org.nauset.validator.runtime;

import io.netty.handler.ssl.OpenSsl;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.validator.peer.SocketTransport;
import org.slf4j.LoggerFactory;

/** Unpacks and initializes the native libraries on other threads, while the main thread parses the genesis file. */
public final class LibraryPreloader {
    private LibraryPreloader() {}

    public static void startPreloading() {
        // SLF4J prints warnings if one thread logs while another initializes it.
        LoggerFactory.getILoggerFactory();
        startThread("crypto", () -> Ed25519Keys.createSigningKey(new byte[Ed25519Keys.SEED_SIZE_BYTES]));
        startThread("network", () -> {
            BlsKeys.loadLibrary();
            OpenSsl.isAvailable();
            SocketTransport.getServerChannelType();
        });
    }

    private static void startThread(String name, Runnable task) {
        Thread.ofPlatform()
                .name("nauset-preload-" + name)
                .daemon()
                // The first use of the library fails too, and reports the cause.
                .uncaughtExceptionHandler((thread, failure) -> {})
                .start(task);
    }
}
