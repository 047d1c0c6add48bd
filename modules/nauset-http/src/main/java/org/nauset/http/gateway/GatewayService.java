package org.nauset.http.gateway;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.http.server.HttpService;
import org.nauset.metrics.MetricRegistry;

/** A durable gateway over HTTP. docs/http-gateway.md and openapi.json describe the paths. */
public final class GatewayService implements HttpService {
    private final DurableGateway gateway;
    private final Route instructionRoute;

    /** @param logsOutcomes whether each outcome and refusal gets a log line */
    public GatewayService(DurableGateway gateway, boolean logsOutcomes) {
        this.gateway = gateway;
        instructionRoute = new Route(
                InstructionResource.METHODS,
                new InstructionResource(gateway, logsOutcomes ? new OutcomeLog(gateway) : null));
    }

    @Override
    public String getName() {
        return "gateway";
    }

    @Override
    public List<String> listPathTemplates() {
        return List.of(InstructionResource.PATH_PREFIX + "{idempotency_key}");
    }

    @Override
    public @Nullable Route findRoute(String path) {
        return path.startsWith(InstructionResource.PATH_PREFIX) ? instructionRoute : null;
    }

    @Override
    public Health getHealth() {
        DurableStatus status = gateway.getStatus();
        return new Health(
                status.phase() != Phase.CLOSED,
                status.phase() == Phase.ACTIVE,
                status.phase().name().toLowerCase(Locale.ROOT) + ": " + status.detail());
    }

    @Override
    public void registerMetrics(MetricRegistry registry) {
        new GatewayMetrics(gateway).registerMetrics(registry);
    }
}
