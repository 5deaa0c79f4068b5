package com.lumendome.lab.viewer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One {@code *.viewers} file of lab/checker/README.md. One thread owns it. It is open only while it
 * is written to, so a simulation may have thousands.
 */
public final class ViewerRecordWriter implements Closeable {
  private static final int BUFFER_CHARS = 128 * 1024;

  private final Path file;
  private final String clock;
  private final long runStartUs;
  private final StringBuilder buffer = new StringBuilder();

  /**
   * Starts {@code record/NAME.viewers} in a run's folder.
   *
   * @param clock names the clock that the viewers are handed
   * @param runStartUs what the run clock read when that clock read 0
   */
  public ViewerRecordWriter(Path runFolder, String name, String clock, long runStartUs)
      throws IOException {
    this.file = Files.createDirectories(runFolder.resolve("record")).resolve(name + ".viewers");
    this.clock = clock;
    this.runStartUs = runStartUs;
    Files.writeString(file, "lumen-record 1\n");
  }

  String clock() {
    return clock;
  }

  long runUs(long nowUs) {
    return runStartUs + nowUs;
  }

  void block(String player, CharSequence lines) {
    buffer.append("@ ").append(player).append('\n').append(lines);
    if (buffer.length() >= BUFFER_CHARS) {
      flush();
    }
  }

  @Override
  public void close() {
    flush();
  }

  private void flush() {
    try {
      Files.write(file, buffer.toString().getBytes(US_ASCII), APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(file + " cannot be written: " + e.getMessage(), e);
    }
    buffer.setLength(0);
  }
}
