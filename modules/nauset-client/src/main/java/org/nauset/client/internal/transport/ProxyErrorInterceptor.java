package org.nauset.client.internal.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.handler.proxy.ProxyConnectException;
import java.io.IOException;
import java.net.SocketException;
import org.nauset.protocol.file.NetworkAddress;

/** Names the proxy in the status of a failed call, which would otherwise read like a validator's failure. */
final class ProxyErrorInterceptor implements ClientInterceptor {
    private final NetworkAddress proxyAddress;
    private final String validatorAddress;

    ProxyErrorInterceptor(NetworkAddress proxyAddress, String validatorAddress) {
        this.proxyAddress = proxyAddress;
        this.validatorAddress = validatorAddress;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                super.onClose(status.isOk() ? status : addProxyAddress(status), trailers);
                            }
                        },
                        headers);
            }
        };
    }

    private Status addProxyAddress(Status status) {
        Throwable cause = status.getCause();
        String reason = cause == null ? status.getDescription() : cause.getMessage();
        String message;
        if (cause instanceof ProxyConnectException) {
            // Netty's message starts with the protocol, the authentication scheme and both addresses.
            message = "proxy_address=%s opened no tunnel to address=%s: %s"
                    .formatted(
                            proxyAddress,
                            validatorAddress,
                            String.valueOf(reason).replaceFirst("^.*? => .*?, ", ""));
        } else if (cause instanceof SocketException) {
            message = "the connection to proxy_address=%s failed: %s".formatted(proxyAddress, reason);
        } else {
            message = "%s (through proxy_address=%s)".formatted(reason, proxyAddress);
        }
        return status.withCause(new IOException(message, cause));
    }
}
