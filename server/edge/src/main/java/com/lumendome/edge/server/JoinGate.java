package com.lumendome.edge.server;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Background;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.config.SiteSpec;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.tickets.AccessState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which siblings a machine that is new to its site must hear before it takes a part of the
 * link. One that has missed a copied file may still be using all of it. A file in the data folder
 * says that the machine is new, from its first start until it has had a floor.
 */
final class JoinGate implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JoinGate.class);

  private final Node node;
  private final ControlLog log;
  private final Path mark;
  private final ScheduledExecutorService timer = Background.timer("join");
  private final AtomicBoolean onEmptyDisk;
  private volatile boolean joining;

  /** For a node that has not started yet. */
  JoinGate(Node node, ControlLog log) {
    this.node = node;
    this.log = log;
    mark = node.dataFolder().resolve("joining");
    onEmptyDisk = new AtomicBoolean(log.index() == 0);
    if (onEmptyDisk.get() && node.cluster().site(node.id()).machines().count() > 1) {
      joining = true;
      log.onChange(this::recognizeItself);
      try {
        AtomicFiles.write(mark, new byte[0]);
      } catch (IOException e) {
        LOG.warn("cannot write {}: {}", mark, e.toString());
      }
    } else {
      joining = Files.exists(mark);
    }
  }

  /** Any thread may ask. A sibling that has never run has no floor. */
  boolean mustHear(String sibling) {
    return joining && (!log.caughtUp() || hasRun(sibling));
  }

  /** Watches, once the node runs, for the gate's reason to end. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  void openOnce(Supplier<CompletableFuture<Boolean>> hasFloor) {
    timer.scheduleWithFixedDelay(
        Background.guarded(
            () -> {
              if (!joining || wasAddedInOrder()) {
                open();
              } else {
                hasFloor
                    .get()
                    .thenAccept(
                        has -> {
                          if (has) {
                            joining = false;
                          }
                        });
              }
            }),
        0,
        500,
        TimeUnit.MILLISECONDS);
  }

  /** A machine that has only lost its disk is in the log before it has told the log anything. */
  private void recognizeItself() {
    if (log.caughtUp() && onEmptyDisk.getAndSet(false) && hasRun(node.id())) {
      joining = false;
    }
  }

  private boolean hasRun(String machine) {
    return log.part(AccessState.KIND).usedSites().contains(machine);
  }

  /** The log gives a new machine its map only after the old machines have it. */
  private boolean wasAddedInOrder() {
    ClusterFile cluster = node.cluster();
    MapEdition map = node.lastMapHeard();
    try {
      return map.version() > 0
          && cluster.withMap(map, mark).sites().stream()
              .map(SiteSpec::machines)
              .anyMatch(cluster.site(node.id()).machines()::equals);
    } catch (BadInputException clashesWithTheFile) {
      return false;
    }
  }

  private void open() {
    joining = false;
    timer.shutdown();
    try {
      Files.deleteIfExists(mark);
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", mark, e.toString());
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
