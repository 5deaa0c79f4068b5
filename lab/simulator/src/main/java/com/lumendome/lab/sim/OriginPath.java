package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.sim.ConnectionPool.Connection;
import com.lumendome.lab.sim.Outages.Way;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the requests of one start of a site to origins and neighbors, and the answers back. */
final class OriginPath implements SourcePort {
  /** As an edge's own: how long an answer may bring nothing. */
  private static final long STALL_US = 1_500_000;

  /** A site needs news of an answer only often enough not to give it up. */
  private static final long PROGRESS_EVERY_US = STALL_US / 6;

  private static final Answer SILENCE = new Answer.Failed(Answer.Reason.UNREACHABLE, "no answer");
  private static final Answer PONG = new Answer.Pong(SourceLoad.UNKNOWN);

  private final World world;
  private final Host site;
  private final List<String> siblings;
  private final Consumer<Runnable> machine;
  private final Map<String, ConnectionPool> pools = new HashMap<>();
  private final Map<String, ConnectionPool> probePools = new HashMap<>();

  /** Takes what hands a reply to the site's cache. */
  OriginPath(World world, Host site, Consumer<Runnable> machine) {
    this.world = world;
    this.site = site;
    siblings = world.scenario().site(site.name()).machines().ids();
    this.machine = machine;
  }

  @Override
  public void ask(
      String source, Wanted wanted, Stripes stripes, Urgency urgency, Consumer<Answer> reply) {
    Host host = world.host(source);
    boolean neighbor = world.edges().containsKey(source);
    boolean bulk = urgency.kind().isBulk();
    Request request =
        new Request(
            host, false, neighbor ? 0 : rttUs(), stripes.requests(wanted), stripes, bulk, reply);
    request.send(
        neighbor
            ? back -> world.edge(source).serve(wanted, urgency, request, back)
            : back -> world.origin(source).serve(host, wanted, urgency, request, back));
  }

  @Override
  public void ping(String source, boolean apart, Consumer<Answer> reply) {
    Host host = world.host(source);

    boolean neighbor = world.edges().containsKey(source);
    Request request =
        new Request(host, apart, neighbor ? 0 : rttUs(), 1, Stripes.NONE, false, reply);
    request.send(
        neighbor ? back -> back.accept(PONG) : back -> world.origin(source).pong(request, back));
  }

  @Override
  public void sample(String origin, Consumer<Boolean> reply) {
    Request request =
        new Request(
            world.host(origin),
            false,
            rttUs(),
            1,
            Stripes.NONE,
            false,
            answer -> reply.accept(answer instanceof Answer.Pong));
    request.send(back -> world.origin(origin).sample(request, () -> back.accept(PONG)));
  }

  private long rttUs() {
    return world.scenario().backend().originLink().rttUs();
  }

  private final class Request implements OriginUplink.Receiver {
    private final Host source;
    private final long rttUs;
    private final Stripes stripes;
    private final ConnectionPool pool;
    private final List<Connection> connections = new ArrayList<>(2);
    private final int life = site.life();
    private @Nullable Consumer<Answer> reply;
    private long givesUpAtUs;

    // The source's lane owns these.
    private boolean hungUp;
    private long progressAtUs = Long.MIN_VALUE;

    Request(
        Host source,
        boolean apart,
        long rttUs,
        int requests,
        Stripes stripes,
        boolean bulk,
        Consumer<Answer> reply) {
      this.source = source;
      this.rttUs = rttUs;
      this.stripes = stripes;
      this.reply = reply;
      pool =
          (apart ? probePools : pools)
              .computeIfAbsent(source.name(), _ -> new ConnectionPool(rttUs));
      for (int i = 0; i < requests; i++) {
        connections.add(pool.take(bulk, site.lane().nowUs()));
      }
    }

    /** {@code serve} runs in the source's process. */
    void send(Consumer<Consumer<Answer>> serve) {
      long nowUs = site.lane().nowUs();
      long atUs = nowUs + Cluster.DELAY_US + rttUs / 2;
      givesUpAtUs = nowUs + STALL_US + rttUs;
      watch();
      if (passes(site, source, nowUs)) {
        site.lane().post(source.lane(), atUs, () -> source.run(() -> serve.accept(this::answer)));
      }
    }

    private void watch() {
      if (reply != null && site.lane().nowUs() < givesUpAtUs) {
        site.later(givesUpAtUs, this::watch);
      } else {
        end(SILENCE);
      }
    }

    @Override
    public int connections() {
      return connections.size();
    }

    @Override
    public boolean hasHungUp() {
      return hungUp;
    }

    @Override
    public void progress() {
      if (source.lane().nowUs() >= progressAtUs) {
        progressAtUs = source.lane().nowUs() + PROGRESS_EVERY_US;
        toSite(() -> givesUpAtUs = site.lane().nowUs() + STALL_US);
      }
    }

    @Override
    public void lost() {
      toSite(connections.getFirst()::lost);
    }

    /** On the source's lane. */
    private void answer(Answer answer) {
      toSite(() -> arrive(answer));
    }

    private void toSite(Runnable arrival) {
      long nowUs = source.lane().nowUs();
      if (passes(source, site, nowUs)) {
        source.lane().post(site.lane(), nowUs + Cluster.DELAY_US + rttUs / 2, arrival);
      }
    }

    private void arrive(Answer answer) {
      Consumer<Answer> waiting = reply;
      reply = null;
      if (waiting != null && site.life() == life) {
        long nowUs = site.lane().nowUs();
        site.later(
            Math.max(
                inAtUs(answer.bytes(), nowUs),
                rttUs == 0 ? nowUs : wholeAtUs(answer.bytes(), nowUs)),
            () -> {
              connections.forEach(pool::release);
              machine.accept(() -> waiting.accept(answer));
            });
      }
    }

    private long inAtUs(long bytes, long nowUs) {
      return siblings.contains(source.name())
          ? nowUs
          : world.edge(site.name()).fill.receive(bytes, nowUs);
    }

    /** Without stripes, the smaller of two files comes no later than the larger. */
    private long wholeAtUs(long bytes, long nowUs) {
      long atUs = nowUs;
      long leftBytes = bytes;
      for (Connection connection : connections.subList(1, connections.size())) {
        long stripeBytes = Math.min(leftBytes, stripes.stripeBytes());
        leftBytes -= stripeBytes;
        atUs = Math.max(atUs, connection.wholeAtUs(stripeBytes, nowUs));
      }
      return Math.max(atUs, connections.getFirst().wholeAtUs(leftBytes, nowUs));
    }

    private void end(Answer failure) {
      Consumer<Answer> waiting = reply;
      reply = null;
      if (waiting != null) {
        connections.forEach(pool::close);
        long atUs = site.lane().nowUs() + Cluster.DELAY_US + rttUs / 2;
        site.lane().post(source.lane(), atUs, () -> hungUp = true);
        machine.accept(() -> waiting.accept(failure));
      }
    }
  }

  private static boolean passes(Host from, Host to, long atUs) {
    return !from.outages().cut(Way.TO_CLUSTER, atUs) && !to.outages().cut(Way.FROM_CLUSTER, atUs);
  }
}
