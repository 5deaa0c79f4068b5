package com.lumendome.edge.server.monitoring;

import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.host.Background;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the log and the metrics what steering has done with each other site. */
public final class SteeringReporter implements AutoCloseable {
  /** So that a crowd's moves make a line for each site, and not one for each viewer. */
  private static final long EVERY_S = 5;

  private static final String PREFIX = "lumen.site.steering.partner.";
  private static final Logger LOG = LoggerFactory.getLogger(SteeringReporter.class);

  private static final Map<String, ToDoubleFunction<Dealings>> COUNTERS =
      Map.of(
          "sent", Dealings::sent,
          "received", Dealings::received,
          "stayed", Dealings::stayed,
          "worse.off", Dealings::worseOff);

  private final MeterRegistry registry;
  private final MultiGauge obstacles;
  private final Map<String, AtomicReference<Dealings>> latest = new HashMap<>();
  private final ScheduledExecutorService timer = Background.timer("steering");

  @SuppressWarnings("FutureReturnValueIgnored")
  public // It ends with the timer.
  SteeringReporter(Supplier<CompletableFuture<List<Dealings>>> source, MeterRegistry registry) {
    this.registry = registry;
    obstacles = MultiGauge.builder(PREFIX + "obstacle").register(registry);
    timer.scheduleWithFixedDelay(
        () -> source.get().thenAccept(all -> timer.execute(() -> report(all))),
        1,
        EVERY_S,
        TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  /** What has changed with one site, as lines for the log. */
  static List<String> changes(Dealings before, Dealings now) {
    List<String> counts = new ArrayList<>();
    count(counts, now.sent() - before.sent(), "asked %d to go there");
    count(counts, now.stayed() - before.stayed(), "%d did not arrive");
    count(counts, now.received() - before.received(), "%d came from there");
    count(counts, now.worseOff() - before.worseOff(), "%d of its viewers were worse off here");
    List<String> lines = new ArrayList<>();
    if (!counts.isEmpty()) {
      count(counts, now.guests(), "%d of its viewers are guests here");
      lines.add("steering with %s: %s".formatted(now.site(), String.join(", ", counts)));
    }
    if (!Objects.equals(before.obstacle(), now.obstacle())) {
      lines.add(
          now.why() == null
              ? "steering with %s: nothing is in the way any more".formatted(now.site())
              : "steering cannot send viewers to %s: %s".formatted(now.site(), now.why()));
    }
    return lines;
  }

  private static void count(List<String> counts, long more, String phrase) {
    if (more > 0) {
      counts.add(phrase.replace("%d", Long.toString(more)));
    }
  }

  private void report(List<Dealings> partners) {
    for (Dealings now : partners) {
      Dealings before = latest.computeIfAbsent(now.site(), this::register).getAndSet(now);
      changes(before, now).forEach(LOG::info);
    }
    obstacles.register(
        partners.stream()
            .filter(it -> it.obstacle() != null)
            .map(it -> Tags.of("partner", it.site(), "reason", String.valueOf(it.obstacle())))
            .map(tags -> MultiGauge.Row.of(tags, 1))
            .toList());
  }

  private AtomicReference<Dealings> register(String site) {
    AtomicReference<Dealings> held =
        new AtomicReference<>(new Dealings(site, 0, 0, 0, 0, 0, null, null));
    Gauge.builder(PREFIX + "guests", () -> Objects.requireNonNull(held.get()).guests())
        .tag("partner", site)
        .register(registry);
    COUNTERS.forEach(
        (name, value) ->
            FunctionCounter.builder(PREFIX + name, held, it -> value.applyAsDouble(it.get()))
                .tag("partner", site)
                .register(registry));
    return held;
  }
}
