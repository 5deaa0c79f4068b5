package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * When one node is down, frozen or cut off. It follows from the schedule alone, so any lane may
 * ask.
 */
public final class Outages {
  static final long FOREVER = Long.MAX_VALUE / 2;

  /** TCP's first retransmission timeout on Linux, which then doubles. */
  private static final long RETRANSMIT_US = 200_000;

  private final List<Fault.Isolate> cuts = new ArrayList<>();
  private final TreeSet<Long> deathsUs = new TreeSet<>();
  private final List<Span> stops = new ArrayList<>();
  private final List<Span> pauses = new ArrayList<>();

  /** One way across one of the node's links. */
  public enum Way {
    FROM_VIEWERS,
    TO_VIEWERS,
    FROM_CLUSTER,
    TO_CLUSTER;

    boolean isCutBy(Fault.Isolate cut) {
      boolean viewers = this == FROM_VIEWERS || this == TO_VIEWERS;
      boolean inbound = this == FROM_VIEWERS || this == FROM_CLUSTER;
      return (viewers ? cut.from().viewers() : cut.from().cluster())
          && (inbound ? cut.direction().inbound() : cut.direction().outbound());
    }
  }

  private record Span(long fromUs, long untilUs) {}

  /** Takes the node's own faults, in order of time. */
  Outages(List<Fault> faults) {
    long downSinceUs = FOREVER;
    for (Fault fault : faults) {
      switch (fault) {
        case Fault.Isolate cut -> cuts.add(cut);
        case Fault.Pause pause -> pauses.add(new Span(pause.atUs(), pause.atUs() + pause.forUs()));
        case Fault.Crash crash -> {
          downSinceUs = Math.min(downSinceUs, crash.atUs());
          deathsUs.add(crash.atUs());
        }
        case Fault.Restart _, Fault.Wipe _, Fault.Rollback _ -> {
          stops.add(new Span(Math.min(downSinceUs, fault.atUs()), fault.atUs() + Host.BOOT_US));
          downSinceUs = FOREVER;
          if (!(fault instanceof Fault.Restart restart && restart.graceful())) {
            deathsUs.add(fault.atUs());
          }
        }
        case Fault.Drain _, Fault.SlowDisk _, Fault.NoisyHost _ -> {}
      }
    }
    stops.add(new Span(downSinceUs, FOREVER));
  }

  public boolean cut(Way way, long atUs) {
    for (int i = 0; i < cuts.size(); i++) {
      Fault.Isolate cut = cuts.get(i);
      if (atUs >= cut.atUs() && atUs < cut.atUs() + cut.forUs() && way.isCutBy(cut)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the node can hear a request from the cluster and answer it. */
  boolean answers(long atUs) {
    return !cut(Way.FROM_CLUSTER, atUs)
        && !cut(Way.TO_CLUSTER, atUs)
        && !within(stops, atUs)
        && !within(pauses, atUs);
  }

  /** Whether the node's kernel answers a viewer's SYN, as it does while the process is paused. */
  public boolean accepts(long atUs) {
    return !cut(Way.FROM_VIEWERS, atUs) && !cut(Way.TO_VIEWERS, atUs) && !within(stops, atUs);
  }

  private static boolean within(List<Span> spans, long atUs) {
    return spans.stream().anyMatch(span -> atUs >= span.fromUs() && atUs < span.untilUs());
  }

  /** Whether the power is cut after the first time, and no later than the second. */
  public boolean diesBetween(long afterUs, long untilUs) {
    Long deathUs = deathsUs.higher(afterUs);
    return deathUs != null && deathUs <= untilUs;
  }

  /** When TCP gets through bytes that it first sends at {@code atUs}, to or from a viewer. */
  public long through(Way way, long atUs) {
    long tryUs = atUs;
    for (long timeoutUs = RETRANSMIT_US; blocksTcp(way, tryUs); timeoutUs *= 2) {
      tryUs += timeoutUs;
    }
    return tryUs;
  }

  /** With its acknowledgements lost, a sender stops too once its timeout has run out. */
  private boolean blocksTcp(Way way, long atUs) {
    Way back = way == Way.TO_VIEWERS ? Way.FROM_VIEWERS : Way.TO_VIEWERS;
    return cut(way, atUs) || (cut(back, atUs) && cut(back, atUs - RETRANSMIT_US));
  }
}
