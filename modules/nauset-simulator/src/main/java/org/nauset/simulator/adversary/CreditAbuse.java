package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.transport.NetworkGatewayPorts;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;

/** Gateways of members that abuse credit on a running cluster. */
public final class CreditAbuse {
    /** Just below the time after which a grant expires. */
    private static final int HOARDING_INTERVAL_MILLIS = 900;

    private static final CreditRequest HOARDING_REQUEST = CreditRequest.newBuilder()
            .setCost(Integer.MAX_VALUE)
            .setHasPriority(true)
            .build();

    private CreditAbuse() {}

    /** Like {@link Gateway#open}, but the gateway sees no credit, and sends without it. It takes only prepared instructions. */
    public static Gateway openIgnoringGateway(
            ClientContext context,
            Credentials credentials,
            GatewaySettings settings,
            GatewayStart start,
            Consumer<Receipt> receiptListener) {
        GatewayPorts ports = new NetworkGatewayPorts(context, credentials) {
            @Override
            public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
                return super.openConnection(validatorIndex, new CreditFilter(listener));
            }
        };
        return Gateway.open(ports, settings, start, receiptListener);
    }

    /** Requests all the credit of one validator and uses none, until the context is closed. */
    public static void startHoarding(ClientContext context, Credentials credentials, int validatorIndex) {
        GatewayPorts ports = new NetworkGatewayPorts(context, credentials);
        ports.scheduleTask(0, new Hoarder(ports, validatorIndex)::repeatRequest);
    }

    private static final class Hoarder implements GatewayConnection.Listener {
        private final GatewayPorts ports;
        private final int validatorIndex;
        private @Nullable GatewayConnection connection;

        Hoarder(GatewayPorts ports, int validatorIndex) {
            this.ports = ports;
            this.validatorIndex = validatorIndex;
        }

        void repeatRequest() {
            if (connection == null) {
                connection = ports.openConnection(validatorIndex, this);
            }
            connection.sendEnvelopes(List.of(), HOARDING_REQUEST);
            ports.scheduleTask(HOARDING_INTERVAL_MILLIS, this::repeatRequest);
        }

        @Override
        public void handleFailure(ClientException error) {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }
    }

    private record CreditFilter(GatewayConnection.Listener inner) implements GatewayConnection.Listener {
        @Override
        public void handleStatus(@Nullable GatewayStatus status) {
            inner.handleStatus(
                    status == null
                            ? null
                            : status.toBuilder().clearInitialCredit().build());
        }

        @Override
        public void handleResponse(SubmitResponse response) {
            inner.handleResponse(response.toBuilder().clearCredit().build());
        }

        @Override
        public void handleConnected() {
            inner.handleConnected();
        }

        @Override
        public long getNextOrdinal() {
            return inner.getNextOrdinal();
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            inner.handleReceipts(receipts, endOrdinal);
        }

        @Override
        public void handleStreamProgress() {
            inner.handleStreamProgress();
        }

        @Override
        public void handleFailure(ClientException error) {
            inner.handleFailure(error);
        }
    }
}
