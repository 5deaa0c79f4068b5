package com.lumendome.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A process, with its output and a show cache of its own in the test's folder. */
public record Launched(Process process, Path log) implements AutoCloseable {
  public static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  /** As {@code lumen test} gives to the nodes. */
  private static final List<String> QUICK_START =
      List.of(
          System.getenv()
              .getOrDefault("LUMEN_JAVA_OPTS", "-XX:TieredStopAtLevel=1")
              .split(" ", -1));

  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int LAST_WORDS_S = 15;

  /** The packaged jar. */
  public static Launched lumen(Path folder, Object... arguments) throws IOException {
    return through(List.of(), folder, arguments);
  }

  /** The same, by way of a command that runs its arguments. */
  public static Launched through(List<String> launcher, Path folder, Object... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.add(JAVA);
    command.addAll(QUICK_START);
    command.addAll(
        List.of("--sun-misc-unsafe-memory-access=allow", "-jar", System.getProperty("lumen.jar")));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    return start(new ProcessBuilder(command).directory(folder.toFile()), folder);
  }

  /** The command that runs a class of this process's class path. The caller may add to it. */
  public static List<String> java(Class<?> main, Object... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(JAVA, "-cp", System.getProperty("java.class.path"), main.getName()));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    return command;
  }

  /** Copies the packaged jar under a name, and the server's jar, which it needs beside it. */
  public static Path copyJars(Path folder, String name) throws IOException {
    Path jar = Path.of(System.getProperty("lumen.jar"));
    Files.copy(jar.resolveSibling("lumen-server.jar"), folder.resolve("lumen-server.jar"));
    return Files.copy(jar, folder.resolve(name));
  }

  public static Launched start(ProcessBuilder builder, Path folder) throws IOException {
    Path log = Files.createTempFile(folder, "output", ".txt");
    builder.environment().put("XDG_CACHE_HOME", folder.resolve("cache").toString());
    return new Launched(
        builder.redirectErrorStream(true).redirectOutput(log.toFile()).start(), log);
  }

  /** Waits for the end, and returns all that it printed. */
  public String exitsWith(int status) throws InterruptedException {
    try {
      assertThat(process.waitFor(PATIENCE)).as(this::output).isTrue();
    } finally {
      close();
    }
    assertThat(process.exitValue()).as(this::output).isEqualTo(status);
    assertThat(output()).doesNotContain("\tat ");
    return output();
  }

  public void awaitOutput(String text) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (process.isAlive() && Instant.now().isBefore(deadline) && !output().contains(text)) {
      Thread.sleep(50);
    }
    assertThat(output()).contains(text);
  }

  /** Waits until it is printed. */
  public URI dashboardLink() throws InterruptedException {
    awaitOutput("#key=");
    return URI.create(output().replaceAll("(?s).*Dashboard: (\\S+).*", "$1"));
  }

  public String output() {
    try {
      return new String(Files.readAllBytes(log), UTF_8); // It may end in half a character.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Kills the process, and waits for it and its children, which end with it. Until then they may
   * write to the folder that the test is about to delete.
   */
  @Override
  public void close() {
    CompletableFuture<?>[] ends =
        Stream.concat(Stream.of(process.toHandle()), process.descendants())
            .map(ProcessHandle::onExit)
            .toArray(CompletableFuture[]::new);
    process.destroyForcibly();
    CompletableFuture.allOf(ends).completeOnTimeout(null, LAST_WORDS_S, TimeUnit.SECONDS).join();
  }
}
