package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.StoredFile;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The only threads that wait for the cache's disk. The machine bounds what they have queued. */
final class DiskThreads implements DiskPort, AutoCloseable {
  private static final int READERS = 4;

  /** Enough for what is queued, unless the disk hangs. */
  private static final long CLOSE_WAIT_S = 2;

  // The base layer does not wait in the queue of sharp tiles.
  private final ExecutorService baseReaders = readers();
  private final ExecutorService sharpReaders = readers();

  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("cache-write", true));
  private final CacheFolder folder;
  private final Executor machine;

  private interface Task {
    Answer run() throws IOException;
  }

  DiskThreads(CacheFolder folder, Executor machine) {
    this.folder = folder;
    this.machine = machine;
  }

  @Override
  public void list(Consumer<List<StoredFile>> reply) {
    CompletableFuture.supplyAsync(folder::list, writer)
        .thenAccept(answer -> machine.execute(() -> reply.accept(answer)));
  }

  @Override
  public void read(Wanted wanted, Consumer<Answer> reply) {
    SegmentKey name = SegmentKey.of(wanted);
    run(
        wanted instanceof Wanted.Tiles some && some.which().sharp() ? sharpReaders : baseReaders,
        () ->
            switch (wanted) {
              case Wanted.ShowFiles(Digest show) -> folder.readShowFiles(show);
              case Wanted.Head _ -> SegmentFile.readHead(folder.segment(name), name);
              case Wanted.Tiles tiles -> SegmentFile.readTiles(folder.segment(name), tiles);
            },
        reply);
  }

  @Override
  public void write(Catalog catalog, Consumer<Answer> reply) {
    run(writer, () -> new Answer.Written(folder.write(catalog)), reply);
  }

  @Override
  public void write(Wanted.Tiles where, List<Payload> pieces, Consumer<Answer> reply) {
    run(writer, () -> write(where, pieces), reply);
  }

  private Answer write(Wanted.Tiles where, List<Payload> pieces) {
    try {
      return new Answer.Written(folder.write(where, pieces));
    } catch (IOException e) {
      long bytes = SegmentFile.HEAD_BYTES + (long) where.which().bytes(where.index());
      Reason reason = folder.lacksRoomFor(bytes) ? Reason.DISK_FULL : Reason.REFUSED;
      folder.delete(SegmentKey.of(where)); // what is left of it would not be counted
      return new Answer.Failed(reason, e.toString());
    }
  }

  @Override
  public void touch(SegmentKey name, Runnable done) {
    CompletableFuture.runAsync(() -> folder.touch(name), writer)
        .thenRun(() -> machine.execute(done));
  }

  @Override
  public void delete(SegmentKey name) {
    writer.execute(() -> folder.delete(name));
  }

  @Override
  public void delete(Digest show) {
    writer.execute(() -> folder.delete(show));
  }

  /** Fails if the deletes that were asked for so far have left a file of the show. */
  CompletableFuture<Void> confirmGone(Digest show) {
    return CompletableFuture.runAsync(() -> folder.requireGone(show), writer);
  }

  private void run(Executor threads, Task task, Consumer<Answer> reply) {
    CompletableFuture.supplyAsync(() -> answer(task), threads)
        .thenAccept(answer -> machine.execute(() -> reply.accept(answer)));
  }

  private static ExecutorService readers() {
    return Executors.newFixedThreadPool(READERS, new DefaultThreadFactory("cache-read", true));
  }

  private static Answer answer(Task task) {
    try {
      return task.run();
    } catch (NoSuchFileException e) {
      return new Answer.Failed(Reason.MISSING, e.toString());
    } catch (BadInputException e) {
      return new Answer.Failed(Reason.WRONG_BYTES, e.toString());
    } catch (IOException | OverlappingFileLockException e) {
      return new Answer.Failed(Reason.REFUSED, e.toString());
    }
  }

  @Override
  public void close() {
    baseReaders.shutdownNow();
    sharpReaders.shutdownNow();
    writer.shutdown();
    try {
      writer.awaitTermination(CLOSE_WAIT_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
