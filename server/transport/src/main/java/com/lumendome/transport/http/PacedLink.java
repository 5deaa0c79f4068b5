package com.lumendome.transport.http;

import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import com.lumendome.transport.peers.Network;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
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

  /**
   * Twice a segment of HLS, which is what is owed to as many viewers as the link can carry, if all
   * ask at once.
   */
  private static final int MOST_OWED_S = 8;

  /** A viewer's burst lets the sharp tiles pass that are due so soon, and loses to them no more. */
  private static final Urgency OF_A_BURST = new Urgency(FetchClass.SHARP, 500, 0);

  private final Network network;
  private final DoubleSupplier bytesPerSecond;
  private final Counter refused;

  // Guarded by this.
  private final SendQueue queue = new SendQueue(1);
  private long wakeAtUs = Long.MAX_VALUE;

  /** What is left of the answers that {@link #share} took, but for those that wait for a viewer. */
  private long owedBytes;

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
   * @param bytes about the length of its body
   */
  public Response send(Request request, long bytes, Callable<Response> answer) {
    double rate = bytesPerSecond.getAsDouble();
    if (Double.isInfinite(rate)) {
      return Response.after(CompletableFuture.completedFuture(answer));
    }
    Urgency urgency = request.header(Urgency.HEADER).map(Urgency::parse).orElse(Urgency.AT_ONCE);
    Turn turn = new Turn(request.caller(), () -> paced(answer, bytes, rate));
    synchronized (this) {
      queue.useRate(rate);
      queue.add(urgency, bytes + SendQueue.HEAD_BYTES, turn, nowUs());
      advance();
    }
    return Response.after(turn.next);
  }

  /**
   * For a viewer's player, which is patient but gives up on an answer that is cut. Each burst of
   * the body waits for a turn of its own, so a base layer passes a long file, and a slow viewer
   * takes no time from the link. Past {@link #MOST_OWED_S} it gives status 503 instead.
   */
  public Response share(Request request, Response answer) {
    double rate = bytesPerSecond.getAsDouble();
    if (Double.isInfinite(rate)) {
      return answer;
    }
    if (!tryToOwe(answer.length(), rate)) {
      refused.increment();
      return Response.text(503, "this node's link has no time for it; try again")
          .whenDone(answer.body()::release);
    }
    Shared shared = new Shared(request.caller(), answer.length(), rate);
    return answer.pacedBy(out -> out.paceBy(rate, shared)).whenDone(() -> shared.owe(0));
  }

  private synchronized boolean tryToOwe(long bytes, double rate) {
    boolean fits = (double) owedBytes < MOST_OWED_S * rate;
    owedBytes += fits ? bytes : 0;
    return fits;
  }

  private Response paced(Callable<Response> answer, long bookedBytes, double rate)
      throws Exception {
    long sentBytes = 0;
    try {
      Response response = answer.call();
      sentBytes = response.length();
      return response.pacedBy(out -> out.paceAt(rate));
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

  /** An answer that leaves in bursts. One thread uses it. */
  private final class Shared implements BodyStream.Pace {
    private final Request.Caller caller;
    private final double rate;
    private long leftBytes;
    private long countedBytes;

    Shared(Request.Caller caller, long bytes, double rate) {
      this.caller = caller;
      this.rate = rate;
      leftBytes = bytes;
      countedBytes = bytes;
    }

    @Override
    public void await(int bytes) throws IOException {
      Burst burst = new Burst(caller, new CompletableFuture<>());
      synchronized (PacedLink.this) {
        owe(leftBytes);
        queue.useRate(rate);
        queue.add(OF_A_BURST, bytes, burst, nowUs());
        advance();
      }
      if (!burst.mayLeave.join()) {
        throw new IOException("the client has gone");
      }
      leftBytes -= bytes;
      owe(0);
    }

    void owe(long bytes) {
      synchronized (PacedLink.this) {
        owedBytes += bytes - countedBytes;
        countedBytes = bytes;
      }
    }
  }

  private record Burst(Request.Caller caller, CompletableFuture<Boolean> mayLeave)
      implements SendQueue.Asker {
    @Override
    public boolean hasHungUp() {
      return caller.hasHungUp();
    }

    @Override
    public void start() {
      mayLeave.complete(true);
    }

    @Override
    public void refuse() {
      mayLeave.complete(false);
    }

    @Override
    public boolean mayBeRefused() {
      return false;
    }

    @Override
    public void reassure() {}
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
