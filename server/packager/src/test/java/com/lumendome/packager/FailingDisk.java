package com.lumendome.packager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/**
 * Fails one chosen read of a film, whether Java or ffmpeg makes it. That takes a preloaded library,
 * so a story runs in a JVM of its own.
 */
public record FailingDisk(Path film) {
  private static final int FAILING_COUNT = 1_000_000;

  /** Needs a constructor with no arguments. */
  public interface Story {
    void play(FailingDisk disk) throws Exception;
  }

  public interface Work<T> {
    T run() throws IOException;
  }

  public static void play(Class<? extends Story> story, Path film) throws Exception {
    TestFilms.assumeInstalled("gcc");
    Path source = film.resolveSibling("failing-disk.c");
    try (InputStream text = FailingDisk.class.getResourceAsStream("/failing-disk.c")) {
      Files.copy(Objects.requireNonNull(text), source);
    }
    String library = film.resolveSibling("failing-disk.so").toString();
    run(
        new ProcessBuilder(
            "gcc",
            "-shared",
            "-fPIC",
            "-DFAILING_COUNT=" + FAILING_COUNT,
            "-o",
            library,
            source.toString()));
    Files.setAttribute(film, "unix:mode", 01644);
    ProcessBuilder java =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            FailingDisk.class.getName(),
            story.getName(),
            film.toString());
    java.environment().put("LD_PRELOAD", library);
    java.environment()
        .put("READ_COUNTER", Files.createFile(new FailingDisk(film).counter()).toString());
    run(java);
  }

  static void main(String[] arguments) throws Exception {
    var story = Class.forName(arguments[0]).asSubclass(Story.class).getDeclaredConstructor();
    story.setAccessible(true);
    story.newInstance().play(new FailingDisk(Path.of(arguments[1])));
  }

  /** Whichever read fails, the work must give what it does on a sound disk, or blame the disk. */
  public <T> void failEachRead(Work<T> work) throws IOException {
    setCounter(0);
    T right = work.run();
    long reads = Files.size(counter());
    assertThat(reads).isPositive();
    for (int read = 1; read <= reads; read++) {
      assertThat(failing(read, work).orElse(right))
          .as("read %d of %d fails", read, reads)
          .isEqualTo(right);
    }
  }

  /** Empty if the work blames the disk. Reads count from 1. */
  public <T> Optional<T> failing(long read, Work<T> work) throws IOException {
    setCounter(FAILING_COUNT - read);
    try {
      return Optional.of(work.run());
    } catch (IOException e) {
      assertThat(e).hasMessageFindingMatch("Input/output error|Read error|a read of its disk");
      return Optional.empty();
    } finally {
      setCounter(0);
    }
  }

  /** Since the last that was made to fail. */
  public long reads() {
    return counter().toFile().length();
  }

  private void setCounter(long count) throws IOException {
    try (RandomAccessFile counter = new RandomAccessFile(counter().toFile(), "rw")) {
      counter.setLength(count);
    }
  }

  private Path counter() {
    return film.resolveSibling("reads");
  }

  private static void run(ProcessBuilder program) throws Exception {
    Process process = program.redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
  }
}
