package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.host.ThreadPriority;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.transport.MachineLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The only threads that wait for one disk of the cache. The machine bounds what they have queued.
 */
final class DiskThreads implements DiskPort {
  // Together they keep an SSD busy. With 8 in all, one gave a quarter less.
  private static final int BASE_READERS = 8;
  private static final int SHARP_READERS = 16;

  /**
   * Bursts wait for the readers, so they rank with an edge's writers. A thread would otherwise take
   * the value of whichever started it. See journal/late-writers.md.
   */
  private static final int READERS_NICE = -5;

  private static final Answer READ = new Answer.Tiles(List.of());

  // The base layer does not wait in the queue of sharp tiles.
  private final ExecutorService baseReaders = readers(BASE_READERS);
  private final ExecutorService sharpReaders = readers(SHARP_READERS);

  private final ThreadPoolExecutor writer =
      threads(new DefaultThreadFactory("cache-write", true), 1);
  private final ReadTimes times = new ReadTimes();
  private final ReadBuffers indexBuffers = new ReadBuffers();
  private final CacheFolder folder;
  private final Executor machine;

  private interface Task {
    Answer run() throws IOException;
  }

  private record Change(Task task, Consumer<Answer> reply) implements Runnable {
    @Override
    public void run() {
      reply.accept(tryToWrite(task));
    }
  }

  DiskThreads(CacheFolder folder, Executor machine) {
    this.folder = folder;
    this.machine = machine;
  }

  @Override
  public void loadIndex(Consumer<List<Extent>> reply) {
    run(writer, folder.index()::load, reply);
  }

  @Override
  public void saveIndex(List<Extent> extents, Consumer<Answer> reply) {
    change(
        () -> {
          Files.createDirectories(folder.root());
          folder.index().save(extents);
          return new Answer.Written(List.of(), new BitSet());
        },
        reply);
  }

  @Override
  public void listShows(Consumer<List<Digest>> reply) {
    run(writer, folder::shows, reply);
  }

  @Override
  public void list(Digest show, Consumer<List<Extent>> reply) {
    run(writer, folder.of(show)::list, reply);
  }

  @Override
  public void read(Wanted wanted, Consumer<Answer> reply) {
    run(readersFor(wanted), () -> tryToRead(() -> folder.read(wanted)), reply);
  }

  @Override
  public boolean isQuick() {
    return times.areQuick(MachineLoop.nowUs());
  }

  @Override
  public void readIndex(Wanted.Head wanted, Consumer<Answer> reply) {
    ReadBuffers.Lent flat = indexBuffers.take(SegmentIndex.FLAT_BYTES);
    run(
        readersFor(wanted),
        () -> tryToRead(() -> folder.readHead(SegmentKey.of(wanted), flat.bytes(), false)),
        answer -> {
          reply.accept(answer);
          flat.free();
        });
  }

  @Override
  public void readInto(
      Wanted.Tiles wanted, ByteBuffer[] into, Consumer<Optional<Answer.Failed>> reply) {
    Task read =
        () -> {
          folder.read(wanted, into);
          return READ;
        };
    readersFor(wanted)
        .execute(
            () ->
                reply.accept(
                    tryToRead(read) instanceof Answer.Failed failed
                        ? Optional.of(failed)
                        : Optional.empty()));
  }

  @Override
  public void write(Catalog catalog, Consumer<Answer> reply) {
    change(() -> folder.write(catalog), reply);
  }

  @Override
  public void write(Wanted.Tiles where, List<Payload> pieces, Consumer<Answer> reply) {
    change(() -> folder.write(where, pieces), reply);
  }

  @Override
  public void dropWrites() {
    for (Runnable queued : writer.getQueue()) {
      if (queued instanceof Change change && writer.remove(change)) {
        change.reply.accept(HUNG);
      }
    }
  }

  @Override
  public void delete(ExtentName name, Runnable done) {
    writer.execute(() -> folder.of(name.show()).delete(name));
    writer.execute(() -> machine.execute(done));
  }

  @Override
  public void delete(Digest show, Runnable done) {
    writer.execute(() -> folder.of(show).delete());
    writer.execute(() -> machine.execute(done));
  }

  /** Fails if the deletes that were asked for so far have left a file of the show. */
  CompletableFuture<Void> confirmGone(Digest show) {
    return CompletableFuture.runAsync(folder.of(show)::requireGone, writer);
  }

  /** What the file system has free, or 0 if it does not say. A disk that hangs gives no answer. */
  CompletableFuture<Long> freeBytes() {
    return CompletableFuture.supplyAsync(folder.root().toFile()::getUsableSpace, writer);
  }

  /** Takes no more work. What is queued is still done. */
  void stop() {
    List.of(baseReaders, sharpReaders, writer).forEach(ExecutorService::shutdown);
  }

  void awaitWrites(long untilUs) {
    try {
      writer.awaitTermination(untilUs - MachineLoop.nowUs(), TimeUnit.MICROSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Executor readersFor(Wanted wanted) {
    return wanted instanceof Wanted.Tiles some && some.which().sharp() ? sharpReaders : baseReaders;
  }

  private void change(Task task, Consumer<Answer> reply) {
    writer.execute(new Change(task, answer -> machine.execute(() -> reply.accept(answer))));
  }

  private <T> void run(Executor threads, Supplier<T> task, Consumer<T> reply) {
    threads.execute(
        () -> {
          T answer = task.get();
          machine.execute(() -> reply.accept(answer));
        });
  }

  private static Answer tryToWrite(Task task) {
    try {
      return task.run();
    } catch (IOException | OverlappingFileLockException e) {
      boolean full = e instanceof IOException failure && SystemErrors.isLackOfRoom(failure);
      return new Answer.Failed(full ? Reason.DISK_FULL : Reason.REFUSED, e.toString());
    }
  }

  private Answer tryToRead(Task task) {
    times.begin(MachineLoop.nowUs());
    try {
      return task.run();
    } catch (NoSuchFileException e) {
      return new Answer.Failed(Reason.MISSING, e.toString());
    } catch (BadInputException e) {
      return new Answer.Failed(Reason.WRONG_BYTES, e.toString());
    } catch (IOException e) {
      return new Answer.Failed(Reason.REFUSED, e.toString());
    } finally {
      times.end(MachineLoop.nowUs());
    }
  }

  private static ExecutorService readers(int count) {
    ThreadFactory named = new DefaultThreadFactory("cache-read", true);
    return threads(
        work ->
            named.newThread(
                () -> {
                  ThreadPriority.set(READERS_NICE);
                  work.run();
                }),
        count);
  }

  /** After a stop, work gets no reply, as on a disk that hangs. */
  private static ThreadPoolExecutor threads(ThreadFactory factory, int count) {
    return new ThreadPoolExecutor(
        count,
        count,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        factory,
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
