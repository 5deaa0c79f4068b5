package com.lumendome.lab.sim;

import com.lumendome.lab.link.SharedLink;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.viewer.Line;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One edge's way to the origins and the other sites. It counts the bytes of shows, both ways. */
final class FillLink {
  private final @Nullable Line in;
  private final @Nullable Line out;
  private long bytes;

  FillLink(Scenario scenario, Scenario.Site site) {
    Optional<Double> mbps =
        site.place()
            .fillMbps()
            .map(whole -> whole * scenario.byteScaleOf(site) / site.machines().count());
    in = mbps.map(Line::new).orElse(null);
    out = mbps.map(Line::new).orElse(null);
  }

  /** When the last byte is in. Viewers send so little that their link holds nothing up. */
  long receive(long count, long nowUs) {
    bytes += count;
    return in == null ? nowUs : in.carry(Line.wireBytes((int) count), nowUs);
  }

  /** When the last byte has left. Without a link of its own, they take the viewers'. */
  long send(long count, SharedLink viewersLink, long nowUs) {
    bytes += count;
    double wireBytes = Line.wireBytes((int) count);
    return out == null ? viewersLink.carry(wireBytes, nowUs) : out.carry(wireBytes, nowUs);
  }

  long bytes() {
    return bytes;
  }
}
