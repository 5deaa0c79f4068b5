package com.lumendome.edge.server.write;

import com.lumendome.edge.server.write.WriteQueue.Write;
import com.lumendome.edge.site.link.TcpState;
import com.lumendome.edge.site.link.WirePlan;
import com.lumendome.transport.MachineLoop;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what the site writes, gives each write its time on the wire, and hands each network
 * thread a whole tick at once. The site's thread only, but for {@link #afterWrites} and {@link
 * Lanes}.
 */
public final class WriteDispatcher {
  public final BatchedReads naps = new BatchedReads();
  private final WirePlan plan;
  public final TcpControl tcp;
  private final WireGate gate;

  /** Every thread that has ever had a viewer stays in it. */
  private final Map<Executor, WriteQueue> queues = new ConcurrentHashMap<>();

  private final List<Gathered> gathered = new ArrayList<>();
  private final ThreadLocal<List<Gathered>> lane = ThreadLocal.withInitial(() -> gathered);
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();

  /** It holds all that the plan needs, since each further object would be a cache miss. */
  private record Gathered(
      WriteQueue queue, Write write, int bytes, @Nullable TcpState farPath, boolean passes) {}

  /** Keeps apart what shards write at the same time. */
  public final class Lanes {
    private final List<List<Gathered>> lanes;

    public Lanes(int shards) {
      lanes = Stream.<List<Gathered>>generate(ArrayList::new).limit(shards).toList();
    }

    /** Does a shard's work, on any thread. */
    public void gather(int shard, IntConsumer work) {
      lane.set(lanes.get(shard));
      work.accept(shard);
      lane.set(gathered);
    }

    /** Takes from the shards in turn, since each has written what is most urgent first. */
    public void merge() {
      int longest = lanes.stream().mapToInt(List::size).max().orElse(0);
      for (int turn = 0; turn < longest; turn++) {
        for (List<Gathered> writes : lanes) {
          if (turn < writes.size()) {
            gathered.add(writes.get(turn));
          }
        }
      }
      lanes.forEach(List::clear);
    }
  }

  public WriteDispatcher(double wireBytesPerSecond) {
    this(wireBytesPerSecond, new TcpControl(TcpControl.BBR, wireBytesPerSecond));
  }

  public WriteDispatcher(double wireBytesPerSecond, TcpControl tcp) {
    this.tcp = tcp;
    gate = new WireGate(wireBytesPerSecond);
    plan = new WirePlan(wireBytesPerSecond);
  }

  /** Follows a change of the link, or of this machine's part of it. */
  public void resize(double wireBytesPerSecond) {
    gate.resize(wireBytesPerSecond);
    plan.resize(wireBytesPerSecond);
  }

  /** How long the oldest write that is due and not done has waited; 0 if there is none. */
  public long behindUs(long nowUs) {
    return queues.values().stream().mapToLong(queue -> queue.behindUs(nowUs)).max().orElse(0);
  }

  /** The same, for one thread's writes. */
  public long behindUs(Executor thread, long nowUs) {
    WriteQueue queue = queues.get(thread);
    return queue == null ? 0 : queue.behindUs(nowUs);
  }

  /** How far ahead the wire is booked. Writes that are late for want of room on it count too. */
  public long bookedUs(long behindUs, long nowUs) {
    return plan.backlogUs(nowUs) + (gate.shutSince(nowUs - WireGate.CREDIT_US) ? behindUs : 0);
  }

  /** Any thread may ask. */
  WriteQueue queueOf(EventLoop loop) {
    return queues.computeIfAbsent(loop, _ -> new WriteQueue(loop, naps, gate));
  }

  /** Adds a write that needs no time on the wire. It follows those before it on its thread. */
  void add(EventLoop loop, Runnable write) {
    add(queueOf(loop), write);
  }

  private void add(WriteQueue queue, Runnable write) {
    lane.get().add(new Gathered(queue, new Write(0, null, write), 0, null, false));
  }

  /**
   * Adds a burst of so many bytes, for a socket in this state.
   *
   * @param passes whether it need not wait for what earlier cycles have booked, or left unwritten
   */
  void add(EventLoop loop, Write write, int bytes, @Nullable TcpState path, boolean passes) {
    TcpState farPath = path == null || path.near() ? null : path;
    lane.get().add(new Gathered(queueOf(loop), write, bytes, farPath, passes));
  }

  /**
   * Runs a task once the site's cycle has ended and every burst so far has been copied out of the
   * cache, which may then overwrite what it had lent.
   */
  public void afterWrites(Runnable task) {
    waiting.add(task);
  }

  /** Call it at the end of each of the site's cycles. */
  public void dispatch() {
    for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
      addToAll(task);
    }
    if (gathered.isEmpty()) {
      return;
    }
    long fromUs = MachineLoop.nowUs();
    long backlogUs = plan.backlogUs(fromUs);
    for (Gathered each : gathered) {
      long atUs =
          each.bytes == 0 ? WriteQueue.UNTIMED : plan.place(each.bytes, each.farPath, fromUs);
      each.queue.add(each.write, atUs);
      if (each.passes) {
        each.queue.letPass(each.write, atUs - backlogUs);
      }
    }
    gathered.clear();
    queues.values().forEach(WriteQueue::wake);
    naps.wake();
  }

  /** The last thread to come to the task runs it. */
  private void addToAll(Runnable task) {
    List<WriteQueue> all = List.copyOf(queues.values());
    AtomicInteger left = new AtomicInteger(all.size() + 1);
    Runnable arrive =
        () -> {
          if (left.decrementAndGet() == 0) {
            task.run();
          }
        };
    all.forEach(queue -> add(queue, arrive));
    arrive.run();
  }
}
