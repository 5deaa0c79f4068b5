package com.lumendome.transport.http;

import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import com.lumendome.transport.peers.Network;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;

/** Sends a node's answers to fetches as its {@link SendQueue} says. Any thread may use it. */
public final class PacedLink {
  /** Sites ping it, and it answers with the {@link SourceLoad}. */
  public static final String LOAD_PATH = "/v1/load";

  /** Origins answer it with {@link SourceLoad#SAMPLE_BYTES}. */
  public static final String SAMPLE_PATH = "/v1/sample";

  /** The status of an answer that would have been late. */
  public static final int CROWDED_OUT = 429;

  private final Network network;
  private final DoubleSupplier bytesPerSecond;
  private final Counter refused;

  // Guarded by this.
  private final SendQueue queue = new SendQueue(1);
  private long wakeAtUs = Long.MAX_VALUE;

  /**
   * Adds the route for pings.
   *
   * @param bytesPerSecond what the link carries of answers now: above 0, and infinite if that is
   *     not known, when nothing waits
   */
  public PacedLink(
      Network network, Routes routes, MeterRegistry meters, DoubleSupplier bytesPerSecond) {
    this.network = network;
    this.bytesPerSecond = bytesPerSecond;
    refused = meters.counter("lumen.fill.refused");
    Gauge.builder("lumen.fill.price", () -> load(0).price()).register(meters);
    routes.get(
        LOAD_PATH,
        Access.NODE,
        _ -> Response.bytes("application/octet-stream", load(SendQueue.HEAD_BYTES).encode()));
  }

  /**
   * Returns at once. {@code answer} is called on the route's threads when its turn has come, so one
   * that is refused costs no read.
   *
   * @param sharp whether it is of sharp tiles, in case the request does not say
   * @param bytes about the length of its body
   */
  public Response send(Request request, boolean sharp, long bytes, Callable<Response> answer) {
    double rate = bytesPerSecond.getAsDouble();
    if (Double.isInfinite(rate)) {
      return Response.after(CompletableFuture.completedFuture(answer));
    }
    Urgency urgency =
        request.header(Urgency.HEADER).map(Urgency::parse).orElse(Urgency.unstated(sharp));
    Turn turn = new Turn(request.caller(), () -> paced(answer, bytes, rate));
    synchronized (this) {
      queue.useRate(rate);
      queue.add(urgency, bytes + SendQueue.HEAD_BYTES, turn, nowUs());
      advance();
    }
    return Response.after(turn.next);
  }

  private Response paced(Callable<Response> answer, long bookedBytes, double rate)
      throws Exception {
    long sentBytes = 0;
    try {
      Response response = answer.call();
      sentBytes = response.length();
      return response.pacedAt(rate);
    } finally {
      synchronized (this) {
        queue.charge(sentBytes - bookedBytes, nowUs());
      }
    }
  }

  private synchronized SourceLoad load(int sentBytes) {
    double rate = bytesPerSecond.getAsDouble();
    if (Double.isInfinite(rate)) {
      return SourceLoad.UNKNOWN;
    }
    queue.useRate(rate);
    queue.charge(sentBytes, nowUs());
    return queue.load(nowUs());
  }

  private synchronized void advance() {
    long nowUs = nowUs();
    long atUs = queue.advance(nowUs);
    wakeAtUs = wakeAtUs <= nowUs ? Long.MAX_VALUE : wakeAtUs;
    if (atUs < wakeAtUs) {
      wakeAtUs = atUs;
      network.schedule(this::advance, Math.ceilDiv(atUs - nowUs, 1_000));
    }
  }

  private static long nowUs() {
    return System.nanoTime() / 1_000;
  }

  private final class Turn implements SendQueue.Asker {
    final CompletableFuture<Callable<Response>> next = new CompletableFuture<>();
    private final Request.Caller caller;
    private final Callable<Response> answer;

    Turn(Request.Caller caller, Callable<Response> answer) {
      this.caller = caller;
      this.answer = answer;
    }

    @Override
    public boolean hasHungUp() {
      return caller.hasHungUp();
    }

    @Override
    public void start() {
      next.complete(answer);
    }

    @Override
    public void refuse() {
      refused.increment();
      next.complete(() -> Response.text(CROWDED_OUT, "this node's link has no time for it"));
    }

    @Override
    public void reassure() {
      caller.reassure();
    }
  }
}
