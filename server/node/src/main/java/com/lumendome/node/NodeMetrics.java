package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Role;
import com.lumendome.host.Json;
import com.lumendome.transport.http.Response;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** A node's metrics: those that its parts keep, and the fields of its status. */
final class NodeMetrics {
  private final PrometheusMeterRegistry registry = newRegistry();
  private final AtomicBoolean scraped = new AtomicBoolean();

  MeterRegistry registry() {
    return registry;
  }

  Response scrape(Role role, NodeStatus status) {
    // These load JMX, which a node that nobody scrapes can do without.
    if (!scraped.getAndSet(true)) {
      new JvmMemoryMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
    }
    PrometheusMeterRegistry once = newRegistry();
    StatusMetrics fields =
        new StatusMetrics(
            once,
            registry.getMeters().stream()
                .map(Meter::getId)
                .map(
                    id ->
                        id.getName().replace('.', '_')
                            + (id.getType() == Meter.Type.TIMER ? "_seconds" : ""))
                .collect(Collectors.toSet()));
    ObjectNode json = Json.MAPPER.valueToTree(status);
    fields.add("lumen_" + (role == Role.EDGE ? "site" : role.command()), json.remove("detail"));
    fields.add("lumen_node", json);
    String text = registry.scrape() + once.scrape();
    return Response.bytes("text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  private static PrometheusMeterRegistry newRegistry() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().meterFilter(new MetricHelp());
    return registry;
  }
}
