package com.lumendome.transport;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which of the sources, stores and disks that a node depends on fail now, and why. One call here
 * reaches the node's readiness, status, metrics and log. Any thread may call, as often as it likes.
 *
 * <p>A part is named as an operator would know it, such as "the bucket lumen". Each name becomes a
 * metric's label, so names come from a bounded set.
 */
public final class FailingParts {
  private static final Logger LOG = LoggerFactory.getLogger(FailingParts.class);

  /** A part that fails now and then must not flood the log. */
  private static final long LOG_GAP_US = 10_000_000;

  /** Ten nodes that start together on two cores keep each other short of CPU for over a minute. */
  private static final long STARTING_US = 120_000_000;

  /** None of them is silent for this long meanwhile. */
  private static final long LASTING_SILENCE_US = 20_000_000;

  /** Each show of a failing bucket is a part, and the dashboard reads a status of up to 4 MiB. */
  private static final int MAX_WARNINGS = 2_000;

  private record Failure(String text, boolean stopsNode) {}

  private final MeterRegistry metrics;
  private final LongSupplier clockUs;
  private final Consumer<String> warnings;
  private final long openedUs;
  private final Map<String, Part> parts = new ConcurrentHashMap<>();

  public FailingParts(MeterRegistry metrics) {
    this(metrics, MachineLoop::nowUs, text -> LOG.warn("{}", text));
  }

  FailingParts(MeterRegistry metrics, LongSupplier clockUs, Consumer<String> warnings) {
    this.clockUs = clockUs;
    this.warnings = warnings;
    openedUs = clockUs.getAsLong();
    this.metrics = metrics;
    Gauge.builder("lumen.failing.parts", () -> texts(true).count() + texts(false).count())
        .register(metrics);
  }

  /** The part fails, and the node does its job without it. The status has a warning. */
  public void fails(String part, String why) {
    part(part).fail(new Failure(part + " fails: " + why, false));
  }

  /**
   * As {@link #fails}, for another node that does not answer. While this one has just started, that
   * one may be starting too, so only a silence that lasts is logged, at a later call.
   */
  public void isSilent(String part, String why) {
    part(part).beSilent(new Failure(part + " fails: " + why, false));
  }

  /** As {@link #isSilent}, for nodes without which this one is not ready. */
  public void isSilentAndStopsNode(String part, String why) {
    part(part).beSilent(new Failure(part + " fails: " + why, true));
  }

  /** The part fails, and the node cannot do its job without it. The node is not ready. */
  public void failsAndStopsNode(String part, String why) {
    part(part).fail(new Failure(part + " fails: " + why, true));
  }

  /** The part works, or is no longer used. This takes no lock unless it was failing. */
  public void works(String part) {
    Part known = parts.get(part);
    if (known != null && known.failure != null) {
      known.recover();
    }
  }

  /** Why these parts keep the node from being ready, if they do. */
  public Optional<String> problem() {
    return Optional.of(texts(true).collect(Collectors.joining("; "))).filter(all -> !all.isEmpty());
  }

  public List<String> warnings() {
    List<String> all = texts(false).toList();
    if (all.size() <= MAX_WARNINGS) {
      return all;
    }
    String rest = (all.size() - MAX_WARNINGS) + " more parts fail, which its log and metrics name";
    return Stream.concat(all.stream().limit(MAX_WARNINGS), Stream.of(rest)).toList();
  }

  private Stream<String> texts(boolean stopsNode) {
    return parts.values().stream()
        .map(part -> part.failure)
        .filter(Objects::nonNull)
        .filter(failure -> failure.stopsNode() == stopsNode)
        .map(Failure::text)
        .sorted();
  }

  private Part part(String name) {
    return parts.computeIfAbsent(name, Part::new);
  }

  private final class Part {
    private final String name;
    private volatile @Nullable Failure failure;

    // Guarded by this.
    private boolean logged;
    private long silentSinceUs = Long.MAX_VALUE;
    private long loggedUs = clockUs.getAsLong() - LOG_GAP_US;

    Part(String name) {
      this.name = name;
      Gauge.builder("lumen.part.failing", () -> failure == null ? 0 : 1)
          .tag("part", name)
          .register(metrics);
      Gauge.builder("lumen.part.silent", () -> isSilent() ? 1 : 0)
          .tag("part", name)
          .register(metrics);
    }

    synchronized boolean isSilent() {
      return silentSinceUs != Long.MAX_VALUE;
    }

    synchronized void fail(Failure now) {
      failure = now;
      if (!logged && clockUs.getAsLong() - loggedUs >= LOG_GAP_US) {
        warnings.accept(now.text());
        logged = true;
        loggedUs = clockUs.getAsLong();
      }
    }

    synchronized void beSilent(Failure now) {
      long nowUs = clockUs.getAsLong();
      silentSinceUs = Math.min(silentSinceUs, nowUs);
      if (nowUs - openedUs < STARTING_US && nowUs - silentSinceUs < LASTING_SILENCE_US) {
        failure = now;
      } else {
        fail(now);
      }
    }

    synchronized void recover() {
      failure = null;
      silentSinceUs = Long.MAX_VALUE;
      if (logged) {
        LOG.info("{} works again", name);
        logged = false;
      }
    }
  }
}
