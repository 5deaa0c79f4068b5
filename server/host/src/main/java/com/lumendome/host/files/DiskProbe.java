package com.lumendome.host.files;

import com.lumendome.host.Causes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges a disk by a small write every two seconds, since an idle node would not notice that it
 * hangs or is full. It counts looks and not time, so that a pause of the process is no hang. One
 * thread at a time.
 */
public final class DiskProbe {
  public static final int LOOK_MS = 100;

  /** Five seconds: a machine that is short of CPU delays a thread by less. */
  public static final int PATIENCE_LOOKS = 50;

  private static final int LOOKS_BETWEEN_WRITES = 20;
  private static final int BLOCK_BYTES = 4_096;

  private final Supplier<CompletableFuture<?>> beginWrite;
  private CompletableFuture<?> write = CompletableFuture.completedFuture(true);
  private int looksSinceWrite;
  private @Nullable String failure;

  public DiskProbe(Supplier<CompletableFuture<?>> beginWrite) {
    this.beginWrite = beginWrite;
  }

  /** Takes a new block each time, since a full disk still takes a write over old bytes. */
  public static void writeTo(FileChannel file) throws IOException {
    file.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
    file.force(false);
    file.truncate(0);
  }

  /** Call it every {@link #LOOK_MS}. Returns why the disk fails, if it does. */
  public @Nullable String look() {
    looksSinceWrite++;
    if (write.isDone() && looksSinceWrite >= LOOKS_BETWEEN_WRITES) {
      failure = write.isCompletedExceptionally() ? Causes.describe(write.exceptionNow()) : null;
      write = beginWrite.get();
      looksSinceWrite = 0;
    } else if (looksSinceWrite == PATIENCE_LOOKS) {
      failure = "a write hangs";
    }
    return failure;
  }
}
