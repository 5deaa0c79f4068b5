package com.lumendome.lab.run.net;

import com.lumendome.lab.scenario.Fault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a run's nodes live, how their sites' links are shaped, and how they are cut off. */
public interface RunNetwork extends AutoCloseable {
  /**
   * What a site's shaper has passed.
   *
   * @param wireBytes with TCP, IP and Ethernet headers
   * @param drops packets that did not fit its queue
   */
  record Counters(long wireBytes, long packets, long drops) {
    /** Ethernet, IPv4, and TCP with timestamps. */
    public static final int HEADER_BYTES = 14 + 20 + 32;

    public long payloadBytes() {
      return wireBytes - packets * HEADER_BYTES;
    }

    public Counters since(Counters earlier) {
      return new Counters(
          wireBytes - earlier.wireBytes, packets - earlier.packets, drops - earlier.drops);
    }
  }

  NodeLocation place(String node);

  /** The command that runs its arguments on the node's machine. */
  List<String> launcher(String node);

  /** Silences a process for good, so that no peer sees it close a connection. */
  void powerOff(String node, Process process);

  /** Makes the machine of a process that was powered off ready for a new one. */
  void powerOn(String node, Process process);

  /** Starts dropping packets, and returns what ends it. */
  Runnable isolate(Fault.Isolate fault);

  /** A network that has no line for each node leaves it unshaped. */
  default void shapeFill(String site, FillShaper shaper) {}

  Counters counters(String site);

  /** The most that the site has offered its link in 100 ms of the showing, if that can be seen. */
  default @Nullable Double peakShare(String site) {
    return null;
  }

  /** A showing begins at this {@link System#nanoTime}. */
  default void start(long zeroNs) {}

  /** Whether it applies viewers' own links, which crowds then leave out. */
  default boolean includesOwnLinks() {
    return false;
  }

  /** Lines for the run's summary. */
  default String notes() {
    return "";
  }

  @Override
  void close();
}
