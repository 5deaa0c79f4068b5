package com.lumendome.edge.server.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** What the viewer port counts. */
public final class ViewerMeters {
  /** Why the port itself ended a connection. */
  public enum Cut {
    SHORT_OF_CPU,
    GAVE_UP,
    TOO_MANY_HANDSHAKES,
    SLOW_HANDSHAKE,
    BAD_REQUEST,
    BAD_TICKET,
    TOO_MANY_CONNECTIONS,
    BAD_MESSAGE,
    TOO_MANY_MESSAGES,
    NOT_READING,
    EXPIRED_TICKET
  }

  public final AtomicInteger connections = new AtomicInteger();
  public final Timings answers = new Timings();
  public final Counter sentBytes;
  public final Counter mediaBytes;
  public final Counter bursts;
  public final Counter receivedFrames;
  public final Counter pausedReads;
  private final MeterRegistry registry;

  public ViewerMeters(MeterRegistry registry) {
    this.registry = registry;
    registry.gauge("lumen.edge.connections", connections);
    sentBytes = registry.counter("lumen.edge.sent.bytes");
    mediaBytes = registry.counter("lumen.edge.media.bytes");
    bursts = registry.counter("lumen.edge.bursts");
    pausedReads = registry.counter("lumen.edge.paused.reads");
    receivedFrames = registry.counter("lumen.edge.received.frames");
    Stream.of(Cut.values()).forEach(this::counter);
  }

  public void count(Cut cut) {
    counter(cut).increment();
  }

  /** Whether a viewer is connected, or one was ever turned away for want of CPU. */
  public boolean wasCalled() {
    return connections.get() > 0 || counter(Cut.SHORT_OF_CPU).count() > 0;
  }

  private Counter counter(Cut cut) {
    return registry.counter("lumen.edge.cuts", "cause", cut.name().toLowerCase(Locale.ROOT));
  }
}
