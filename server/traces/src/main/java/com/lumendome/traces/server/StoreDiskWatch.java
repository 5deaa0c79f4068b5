package com.lumendome.traces.server;

import com.lumendome.host.files.DiskProbe;
import com.lumendome.transport.FailingParts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Makes a store not ready whose disk takes no writes, even while nobody uploads. */
final class StoreDiskWatch {
  private static final String PART = "its disk";

  private final FailingParts parts;
  private final DiskProbe probe;
  private long nextLookUs = Long.MIN_VALUE;

  StoreDiskWatch(FailingParts parts, Path folder) {
    this.parts = parts;
    Executor aside = Thread.ofPlatform().name("disk-probe").daemon()::start;
    probe =
        new DiskProbe(
            () -> CompletableFuture.runAsync(() -> write(folder.resolve("probe")), aside));
  }

  /** A store that has no room says so itself, and says more. */
  void tick(boolean hasRoom, long nowUs) {
    if (nowUs >= nextLookUs) {
      nextLookUs = nowUs + TimeUnit.MILLISECONDS.toMicros(DiskProbe.LOOK_MS);
      Optional.ofNullable(probe.look())
          .filter(_ -> hasRoom)
          .ifPresentOrElse(why -> parts.failsAndStopsNode(PART, why), () -> parts.works(PART));
    }
  }

  private static void write(Path path) {
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      DiskProbe.writeTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
