package com.lumendome.check.record;

import static com.lumendome.check.record.Spans.FOREVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What was done to each node, on the run clock. */
public final class Faults {
  /** A restarted node counts as down for this long, while its process starts. */
  private static final long START_UP_US = 2_000_000;

  private static final Set<String> CUTS = Set.of("all", "viewers", "cluster");

  private final Map<String, List<Fault>> byNode = new HashMap<>();

  private enum Kind {
    CRASH,
    RESTART,
    WIPE,
    PAUSE_OR_CUT
  }

  private record Fault(Kind kind, long atUs, long untilUs) {
    boolean kills() {
      return kind != Kind.PAUSE_OR_CUT;
    }

    boolean starts() {
      return kind == Kind.RESTART || kind == Kind.WIPE;
    }
  }

  /** Reads the fields of one {@code fault} line. */
  void read(Cursor in) {
    long atUs = in.number();
    String verb = in.name();
    String node = in.name();
    Fault fault =
        switch (verb) {
          case "crash" -> new Fault(Kind.CRASH, atUs, FOREVER);
          case "restart" -> new Fault(Kind.RESTART, atUs, atUs + START_UP_US);
          case "wipe" -> new Fault(Kind.WIPE, atUs, atUs + START_UP_US);
          case "pause", "isolate" -> new Fault(Kind.PAUSE_OR_CUT, atUs, in.number());
          default -> throw in.error("'" + verb + "' is not a fault");
        };
    if (fault.untilUs < atUs) {
      throw in.error("the fault ends before it begins");
    }
    if (verb.equals("isolate") && !CUTS.contains(in.name())) {
      throw in.error("a node is isolated from all, viewers or cluster");
    }
    List<Fault> faults = byNode.computeIfAbsent(node, _ -> new ArrayList<>());
    faults.add(fault);
    faults.sort(Comparator.comparingLong(Fault::atUs));
  }

  /** Whether a process of the node's that ran at that time can have been killed. */
  public boolean killedSince(String node, long timeUs) {
    return killsUs(node).stream().anyMatch(killUs -> killUs >= timeUs);
  }

  /** When each fault on the node began. */
  public List<Long> onsetsUs(String node) {
    return of(node).stream().map(Fault::atUs).toList();
  }

  /** When a running process of the node's was killed, in order. */
  public List<Long> killsUs(String node) {
    List<Long> killsUs = new ArrayList<>();
    boolean running = true;
    for (Fault fault : of(node)) {
      if (fault.kills()) {
        if (running) {
          killsUs.add(fault.atUs);
        }
        running = fault.starts();
      }
    }
    return killsUs;
  }

  public boolean wipedAfter(String node, long timeUs) {
    return of(node).stream().anyMatch(fault -> fault.kind == Kind.WIPE && fault.atUs >= timeUs);
  }

  /** When the node was down, starting, frozen or cut off in any way. */
  public Spans impaired(String node) {
    Spans impaired = Spans.NEVER;
    for (Fault fault : of(node)) {
      long untilUs = fault.kind == Kind.CRASH ? nextStartUs(node, fault.atUs) : fault.untilUs;
      impaired = impaired.or(Spans.of(fault.atUs, untilUs));
    }
    return impaired;
  }

  private long nextStartUs(String node, long afterUs) {
    return of(node).stream()
        .filter(fault -> fault.starts() && fault.atUs >= afterUs)
        .mapToLong(Fault::atUs)
        .min()
        .orElse(FOREVER);
  }

  private List<Fault> of(String node) {
    return byNode.getOrDefault(node, List.of());
  }
}
