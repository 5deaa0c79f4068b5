package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.report.DistinctBytes;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.OriginLink;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.PhantomShow;
import com.lumendome.lab.sim.network.QueuedLink;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.pacing.SendQueue;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** An origin: its shows, which a wipe takes for good, its disk and its link. */
final class OriginProgram implements Program, PeerMachine {
  private static final Answer NO_SHOW = new Answer.Failed(Answer.Reason.MISSING, "404");

  private static final Answer CROWDED_OUT = new Answer.Failed(Answer.Reason.CROWDED_OUT, "429");

  private final World world;
  private final List<QueuedLink> queues = new ArrayList<>();
  private final List<OriginUplink> starts = new ArrayList<>();
  private final Set<Fault> stockedAt = new HashSet<>();
  private long samples;
  private boolean stocked = true;

  OriginProgram(World world) {
    this.world = world;
  }

  /** On the origin's lane. The answer is handed over when its last byte leaves. */
  void serve(
      Host host, Wanted wanted, Urgency urgency, OriginUplink.Receiver to, Consumer<Answer> reply) {
    host.countMessage();
    PhantomShow show = stocked ? world.published().get(wanted.show()) : null;
    Answer answer = show == null ? NO_SHOW : show.answer(wanted);
    Consumer<Answer> sent =
        _ -> {
          count(wanted, answer);
          reply.accept(answer);
        };
    queues
        .getLast()
        .send(
            urgency,
            answer.bytes(),
            to,
            () ->
                host.runAt(
                    host.disk().doneAtUs(answer.bytes(), host.lane().nowUs()),
                    () -> send(answer, to, sent)),
            () -> send(CROWDED_OUT, to, reply));
  }

  void pong(OriginUplink.Receiver to, Consumer<Answer> reply) {
    send(new Answer.Pong(queues.getLast().load()), to, reply);
  }

  void sample(OriginUplink.Receiver to, Runnable left) {
    starts.getLast().send(to, SourceLoad.SAMPLE_BYTES, left);
    samples++;
  }

  /** Whatever an origin says waits for its link. */
  private void send(Answer answer, OriginUplink.Receiver to, Consumer<Answer> reply) {
    starts
        .getLast()
        .sendAt(
            queues.getLast().queue.bytesPerSecond(),
            to,
            answer.bytes(),
            () -> reply.accept(answer));
  }

  /** Of shows. Answers that were cut short count as far as they went. */
  long sentBytes() {
    return starts.stream().mapToLong(OriginUplink::sentBytes).sum()
        - samples * SourceLoad.SAMPLE_BYTES;
  }

  private void count(Wanted wanted, Answer answer) {
    String file = SegmentKey.of(wanted).toString();
    DistinctBytes fetched = world.fetchedFromOrigins();
    if (answer instanceof Answer.ShowFiles) {
      fetched.add(file, 0, answer.bytes());
    } else if (answer instanceof Answer.Head head) {
      fetched.add(file, 0, SegmentIndex.BYTES);
      count(file, head.index(), Pieces.BASE_LAYER);
    } else if (answer instanceof Answer.Tiles && wanted instanceof Wanted.Tiles tiles) {
      count(file, tiles.index(), tiles.which());
    }
  }

  private void count(String segment, SegmentIndex index, Pieces which) {
    for (int piece : which.numbers()) {
      world
          .fetchedFromOrigins()
          .add(
              segment + "/" + Pieces.level(piece),
              Pieces.offset(index, piece),
              Pieces.size(index, piece));
    }
  }

  @Override
  public PeerMachine start(Host host) {
    host.disk().clear();
    Scenario scenario = world.scenario();
    OriginLink link = scenario.backend().originLink();
    starts.add(
        new OriginUplink(
            host,
            link.mbps() * scenario.byteScale(),
            link.rttUs(),
            new SplittableRandom(scenario.seed() + host.name().hashCode())));
    double statedMbps = link.statedMbps() * scenario.byteScale();
    queues.add(new QueuedLink(host, SendQueue.usableBytesPerSecond(statedMbps)));
    return this;
  }

  @Override
  public void backUp(Fault.Rollback rollback) {
    if (stocked) {
      stockedAt.add(rollback);
    }
  }

  @Override
  public void replaceDisk(Fault fault) {
    stocked = stockedAt.contains(fault);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {}

  @Override
  public void tick(long nowUs) {}
}
