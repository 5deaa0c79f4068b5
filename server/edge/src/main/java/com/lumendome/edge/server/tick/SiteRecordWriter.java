package com.lumendome.edge.server.tick;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.site.SiteLog;
import com.lumendome.protocol.SiteMessage;
import java.io.IOException;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a site's part of a run's record (lab/checker/README.md). Each tick goes to the kernel at
 * once, so a kill loses at most the last. After a tick that cannot be written the file stops, as if
 * the site had been killed: it never has a gap.
 */
public final class SiteRecordWriter implements SiteLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SiteRecordWriter.class);

  /** A minute of short ticks. */
  private static final int MAX_QUEUED_TICKS = 4_800;

  /** The record says that two readings in a {@code clock} line are no farther apart. */
  private static final long TIE_US = 100;

  private final Writer out;
  private final @Nullable ExecutorService writer;
  private final StringBuilder text = new StringBuilder(); // the writer only
  private Supplier<String> clockLine = () -> ""; // the site's thread only
  private volatile boolean broken;

  private SiteRecordWriter(Path folder, String site, long incarnation, boolean background)
      throws IOException {
    String name = URLEncoder.encode(site, UTF_8);
    String hex = Long.toHexString(incarnation);
    Path file = Files.createDirectories(folder).resolve(name + "-" + hex + ".site");
    out = Files.newBufferedWriter(file, US_ASCII);
    out.append("lumen-record 1\nsite " + name + " " + hex + "\n").flush();
    writer =
        !background
            ? null
            : new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_TICKS),
                Thread.ofPlatform().name("record").daemon().factory(),
                (_, _) -> stop("the disk is too slow"));
  }

  /** Writes on a thread of its own, so that the disk never holds up a tick. */
  public static SiteRecordWriter inBackground(Path folder, String site, long incarnation)
      throws IOException {
    return new SiteRecordWriter(folder, site, incarnation, true);
  }

  /** Writes on the caller's thread, for a site that runs in virtual time. */
  public static SiteRecordWriter inline(Path folder, String site, long incarnation)
      throws IOException {
    return new SiteRecordWriter(folder, site, incarnation, false);
  }

  /**
   * Has each tick dated on the run clock too, so that it can be added to those of the site's other
   * machines. Call it before the first tick.
   */
  public void tieClocks(LongSupplier siteClockUs, LongSupplier runClockUs) {
    clockLine =
        () -> {
          while (true) {
            long siteUs = siteClockUs.getAsLong();
            long runUs = runClockUs.getAsLong();
            if (siteClockUs.getAsLong() - siteUs <= TIE_US) {
              return "clock " + siteUs + " " + runUs + "\n";
            }
          }
        };
  }

  @Override
  public void tick(
      long fromUs, long untilUs, long baseBytes, long peerBytes, List<List<Granted>> grants) {
    String clock = clockLine.get();
    if (baseBytes == 0
        && peerBytes == 0
        && grants.stream().allMatch(List::isEmpty)
        && clock.isEmpty()) {
      return;
    }
    String head =
        clock
            + "tick "
            + fromUs
            + " "
            + untilUs
            + " "
            + baseBytes
            + (peerBytes == 0 ? "" : " " + peerBytes);
    if (writer == null) {
      write(head, untilUs, grants);
    } else {
      writer.execute(() -> write(head, untilUs, grants));
    }
  }

  private void write(String head, long untilUs, List<List<Granted>> grants) {
    text.append(head).append('\n');
    List<Granted> all = new ArrayList<>();
    grants.forEach(all::addAll);
    all.sort(Comparator.comparingLong(granted -> granted.grant().number()));
    for (Granted granted : all) {
      SiteMessage.Grant grant = granted.grant();
      text.append("grant ").append(grant.number()).append(' ');
      text.append(URLEncoder.encode(granted.viewer(), UTF_8)).append(' ').append(grant.bytes());
      if (grant.untilUs() != untilUs) {
        text.append(' ').append(grant.untilUs());
      }
      text.append('\n');
    }
    flush();
  }

  private void flush() {
    try {
      if (!broken) {
        out.append(text).flush();
      }
    } catch (IOException e) {
      stop(e.toString());
    }
    text.setLength(0);
  }

  private void stop(String cause) {
    if (!broken) {
      broken = true;
      LOG.error("the record stops here: {}", cause);
    }
  }

  /** Call it after the site's last tick. */
  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
    text.append("end\n");
    flush();
    out.close();
  }
}
