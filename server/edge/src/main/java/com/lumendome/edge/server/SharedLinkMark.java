package com.lumendome.edge.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.site.lease.LinkLease;
import com.lumendome.node.Background;
import com.lumendome.node.Node;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries {@link LinkLease#mayBeShared} and {@link LinkLease#largestFloorShare} over a restart, as
 * a file in the data folder and its text.
 */
final class SharedLinkMark {
  private static final int LOOK_MS = 500;
  private static final Logger LOG = LoggerFactory.getLogger(SharedLinkMark.class);

  private final Node node;
  private final LinkLease link;
  private final Path mark;
  private String noted = "";

  /** For a node that has not started yet. */
  SharedLinkMark(Node node, LinkLease link) {
    this.node = node;
    this.link = link;
    mark = node.dataFolder().resolve("shares-link");
    if (Files.exists(mark)) {
      link.presumeShared();
      try {
        link.presumeLargestFloorShare(Double.parseDouble(Files.readString(mark)));
      } catch (IOException | NumberFormatException e) {
        LOG.debug("{} names no floor, as under 0.6.0", mark, e);
      }
    }
  }

  /** On a thread of its own, since the disk may hang. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  void keepTrue() {
    ScheduledExecutorService timer = Background.timer("link-mark");
    node.own(timer::shutdownNow);
    timer.scheduleWithFixedDelay(
        Background.guarded(this::update), 0, LOOK_MS, TimeUnit.MILLISECONDS);
  }

  private void update() {
    String share = Double.toString(link.largestFloorShare());
    try {
      if (!link.mayBeShared()) {
        Files.deleteIfExists(mark);
      } else if (!share.equals(noted) || Files.notExists(mark)) {
        AtomicFiles.write(mark, share.getBytes(UTF_8));
        noted = share;
      }
    } catch (IOException e) {
      LOG.debug("cannot keep {}", mark, e);
    }
  }
}
