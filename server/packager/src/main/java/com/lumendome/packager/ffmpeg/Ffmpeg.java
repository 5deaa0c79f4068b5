package com.lumendome.packager.ffmpeg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of ffmpeg or ffprobe. No shell is involved. Closing it ends the process. */
public final class Ffmpeg implements AutoCloseable {
  /** Every stream of a file must show its size or channels within this time. */
  public static final int PROBED_SECONDS = 30;

  public static final String FILM_FORMATS = "mov,matroska,mpegts,avi,mxf";

  private static final int LINES_KEPT = 3;

  /**
   * ffmpeg exits with 255 after SIGINT or SIGTERM, and Java reports 128 and the signal's number.
   */
  private static final List<Integer> STOPPED_STATUSES = List.of(255, 128 + 2, 128 + 9, 128 + 15);

  /** ffmpeg takes a read or a write that fails for the end of its work, and exits with 0. */
  private static final Pattern SYSTEM_ERROR =
      Pattern.compile(
          ": (Input/output error|No space left on device|Disk quota exceeded|Stale file handle"
              + "|Transport endpoint is not connected|Connection timed out|Host is down"
              + "|Cannot allocate memory|Permission denied|Key has expired|No such device( or address)?"
              + "|Software caused connection abort|Connection reset by peer|No route to host"
              + "|Remote I/O error|No data available|No medium found|Bad message|Structure needs cleaning)$"
              + "|^Read error");

  /** The program ran, and gave up. The message is its own. */
  public static final class Failure extends IOException {
    private static final long serialVersionUID = 1;

    Failure(String message) {
      super(message);
    }
  }

  private final Process process;
  private final Thread errorReader;

  /** Belongs to the error reader until that ends. */
  private final Deque<String> lastErrors = new ArrayDeque<>();

  private @Nullable String systemError;

  /** The arguments of one run. */
  public static final class Command {
    private final List<String> words = new ArrayList<>();

    private final Map<String, String> environment = new HashMap<>();

    private Command(String program) {
      words.addAll(OrdinaryPriority.LAUNCHER);
      add(program, "-v", "error");
      // SVT-AV1 ignores -v, and would say more than errors.
      environment.put("SVT_LOG", "1");
    }

    /** Adds options that are separated by spaces, so they may hold no user's text. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
    public Command options(String format, Object... values) {
      return add(String.format(Locale.ROOT, format, values).split(" ", -1));
    }

    public Command add(String... more) {
      words.addAll(List.of(more));
      return this;
    }

    /**
     * Whatever its name, the file is read as a file, and only as a container that holds its own
     * media: a playlist could name other files, or hosts. The usual probe of 5 MB is less than a
     * second of a fast film.
     */
    public Command input(Path file) {
      return input(file, FILM_FORMATS);
    }

    /** The same for other formats, by ffmpeg's names and with commas between them. */
    public Command input(Path file, String formats) {
      return options("-protocol_whitelist file -format_whitelist %s", formats)
          .options("-probesize 2G -analyzeduration %dM", PROBED_SECONDS)
          .add("-i", "file:" + file.toAbsolutePath());
    }

    /** Has it write all that it could say to a work file. */
    public Command logTo(String file) {
      environment.put("FFREPORT", "level=48:file=" + file);
      return this;
    }

    /** Work files are named relative to {@code folder}, so that no path needs escaping. */
    public Ffmpeg start(Path folder) throws IOException {
      ProcessBuilder process = new ProcessBuilder(words).directory(folder.toFile());
      process.environment().putAll(environment);
      return new Ffmpeg(process.start());
    }

    /** For work on our own files, where any error means that the result is not whole. */
    public void run(Path folder) throws IOException {
      try (Ffmpeg run = start(folder)) {
        run.output().transferTo(OutputStream.nullOutputStream());
        run.finishCleanly();
      }
    }

    /** Returns the standard output, whatever damage the program met in the user's file. */
    public String ask() throws IOException {
      try (Ffmpeg run = start(Path.of("."))) {
        String output = new String(run.output().readAllBytes(), UTF_8);
        run.finish();
        return output;
      }
    }
  }

  private Ffmpeg(Process process) {
    this.process = process;
    errorReader = Thread.ofPlatform().daemon().start(this::readErrors);
  }

  public static Command ffmpeg() {
    return new Command("ffmpeg").options("-nostdin -y");
  }

  public static Command ffprobe() {
    return new Command("ffprobe");
  }

  public InputStream output() {
    return process.getInputStream();
  }

  public Stream<String> lines() {
    return process.inputReader(UTF_8).lines();
  }

  public OutputStream input() {
    return process.getOutputStream();
  }

  /** Waits for the end, and fails after any error. */
  public void finishCleanly() throws IOException {
    String errors = finish();
    if (!errors.isEmpty()) {
      throw new Failure(errors);
    }
  }

  /** Waits for the end, and returns the last errors that the program went on from, if any. */
  public String finish() throws IOException {
    int status = awaitEnd();
    if (STOPPED_STATUSES.contains(status)) {
      throw new InterruptedIOException("ffmpeg was stopped; publish again to resume");
    }
    String errors = errors();
    if (status != 0) {
      throw new Failure(errors.isEmpty() ? "ffmpeg ended with status " + status : errors);
    }
    return errors;
  }

  /** Ends it early, and returns the last errors that it has gone on from so far, if any. */
  public String stop() throws IOException {
    // Unlike the process's own method, this leaves its errors to be read.
    process.toHandle().destroyForcibly();
    awaitEnd();
    return errors();
  }

  private int awaitEnd() throws InterruptedIOException {
    try {
      int status = process.waitFor();
      errorReader.join();
      return status;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("publishing was interrupted");
    }
  }

  private String errors() throws IOException {
    if (systemError != null) {
      throw new IOException("ffmpeg could not read or write a file: " + systemError);
    }
    return String.join("; ", lastErrors);
  }

  private void readErrors() {
    try (BufferedReader errors = process.errorReader(UTF_8)) {
      for (String line = errors.readLine(); line != null; line = errors.readLine()) {
        lastErrors.add(line.replaceAll("\\[[^]]* @ 0x\\w+] ", "").strip());
        if (SYSTEM_ERROR.matcher(lastErrors.getLast()).find()) {
          systemError = lastErrors.getLast();
        }
        if (lastErrors.size() > LINES_KEPT) {
          lastErrors.remove();
        }
      }
    } catch (IOException closed) {
      // The process has been ended.
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
