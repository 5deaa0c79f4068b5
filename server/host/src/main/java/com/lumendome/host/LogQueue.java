package com.lumendome.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.TimeUnit;

/**
 * Stands between a process and the reader of its log, so that a reader that stops holds up no
 * thread. Past a limit, output is dropped, and the log later says how much.
 */
public final class LogQueue extends OutputStream {
  static final int MAX_BYTES = 1 << 20;

  /** How long a process that is ending waits for its last words to be read, in all. */
  private static final long PARTING_NS = TimeUnit.SECONDS.toNanos(1);

  private final PrintStream reader;

  // Guarded by this.
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private long droppedBytes;
  private boolean writing;
  private long partingLeftNs;

  LogQueue(PrintStream reader) {
    this.reader = reader;
    Thread.ofPlatform().name("log").daemon().start(this::keepWriting);
  }

  /** Puts one in front of standard error, which is where the log goes. */
  public static void install() {
    LogQueue queue = new LogQueue(System.err);
    System.setErr(new PrintStream(queue, false, System.err.charset()));
    Runtime.getRuntime().addShutdownHook(new Thread(queue::part));
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedBytes > 0 || waiting.size() + length > MAX_BYTES) {
      droppedBytes += length;
    } else {
      waiting.write(bytes, offset, length);
    }
    notifyAll();
    awaitWrittenIfParting();
  }

  /** Other shutdown hooks still log after this one, so from now on each write waits too. */
  synchronized void part() {
    partingLeftNs = PARTING_NS;
    awaitWrittenIfParting();
  }

  private synchronized void awaitWrittenIfParting() {
    try {
      while (partingLeftNs > 0 && (writing || waiting.size() > 0)) {
        long beganNs = System.nanoTime();
        TimeUnit.NANOSECONDS.timedWait(this, partingLeftNs);
        partingLeftNs -= System.nanoTime() - beganNs;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepWriting() {
    try {
      while (true) {
        reader.writeBytes(take());
        reader.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] take() throws InterruptedException {
    writing = false;
    notifyAll();
    while (waiting.size() == 0 && droppedBytes == 0) {
      wait();
    }
    if (droppedBytes > 0) {
      String note =
          "\n" + droppedBytes + " bytes of this log were dropped, as its reader was behind\n";
      waiting.writeBytes(note.getBytes(UTF_8));
      droppedBytes = 0;
    }
    writing = true;
    byte[] taken = waiting.toByteArray();
    waiting.reset();
    return taken;
  }
}
