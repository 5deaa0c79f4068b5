package com.lumendome.traces.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A disk that, like the engine's, keeps all that was ever written until a rewrite covers it. */
final class LingeringStorage implements Storage {
  static final class Row {
    final byte[] key;
    final byte[] value;

    Row(byte[] key, byte @Nullable [] value) {
      this.key = key;
      this.value = value == null ? new byte[0] : value;
    }
  }

  final List<Row> inFiles = new ArrayList<>();
  long rowsRead;
  long rowsRewritten;
  int writes;

  /** The write, sync or rewrite at which the power fails; half the time just after it. */
  int failingWrite = -1;

  private final MemoryStorage disk = new MemoryStorage();
  private final RandomGenerator random;
  private Runnable endOfRewrite = () -> {};

  LingeringStorage(RandomGenerator random) {
    this.random = random;
  }

  void endRewrite() {
    endOfRewrite.run();
    endOfRewrite = () -> {};
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    rowsRead++;
    return disk.get(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
    disk.scan(prefix, from, (key, value) -> ++rowsRead > 0 && visitor.test(key, value));
  }

  @Override
  public void write(List<Change> changes) {
    attempt(
        () -> {
          disk.write(changes);
          changes.forEach(change -> inFiles.add(new Row(change.key(), change.value())));
        });
  }

  @Override
  public void sync() {
    attempt(disk::sync);
  }

  /** It takes only what was dead when it began. */
  @Override
  public CompletableFuture<?> rewrite(List<byte[]> prefixes) {
    sync();
    prefixes.forEach(prefix -> disk.forEach(prefix, (_, _) -> rowsRewritten++));
    Set<ByteBuffer> covered = prefixes.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    int[] lengths = prefixes.stream().mapToInt(it -> it.length).distinct().toArray();
    List<Row> dead =
        inFiles.stream()
            .filter(
                row ->
                    Arrays.stream(lengths)
                        .anyMatch(
                            it ->
                                it <= row.key.length
                                    && covered.contains(ByteBuffer.wrap(row.key, 0, it))))
            .filter(row -> !Arrays.equals(disk.get(row.key), row.value))
            .toList();
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    endOfRewrite = () -> done.complete(inFiles.removeAll(Set.copyOf(dead)));
    return done;
  }

  @Override
  public void keepScrap(byte[] bytes) {
    disk.keepScrap(bytes);
  }

  @Override
  public byte @Nullable [] scrap() {
    return disk.scrap();
  }

  @Override
  public boolean hasRoom() {
    return random.nextBoolean();
  }

  @Override
  public boolean makeRoomToErase() {
    return true;
  }

  private void attempt(Runnable write) {
    boolean fails = writes++ == failingWrite;
    if (!fails || random.nextBoolean()) {
      write.run();
    }
    if (fails) {
      disk.crash(random);
      endOfRewrite = () -> {};
      throw new WriteFailedException("the power is cut", null);
    }
  }
}
