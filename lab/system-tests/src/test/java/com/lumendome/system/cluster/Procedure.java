package com.lumendome.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The commands in one row of the operator's manual, to be run in order as they are printed. */
public final class Procedure implements AutoCloseable {
  private static final Path PAGE = Path.of("../../docs/tasks/operating.md");
  private static final Pattern COMMAND =
      Pattern.compile("`lumen ([a-z -]+) (\\S+[.]yaml) ?([^`]*)`");

  private final Queue<MatchResult> commands = new ArrayDeque<>();
  private final Path folder;
  private final Map<String, String> blanks;

  /**
   * {@code folder} has the cluster files, and {@code blanks} says what to type for the capitals.
   */
  public Procedure(String task, Path folder, Map<String, String> blanks) throws IOException {
    this.folder = folder;
    this.blanks = blanks;
    Files.readAllLines(PAGE).stream()
        .filter(row -> row.startsWith("| " + task + " |"))
        .flatMap(row -> COMMAND.matcher(row).results())
        .forEach(commands::add);
    assertThat(commands).as(task).isNotEmpty();
  }

  /** Runs the next command, which must be this one and must succeed. Returns what it printed. */
  public String run(String expected, String... options) {
    return run(0, expected, options);
  }

  public String run(int status, String expected, String... options) {
    MatchResult command = commands.remove();
    assertThat(command.group(1)).isEqualTo(expected);
    String rest = command.group(3);
    for (Map.Entry<String, String> blank : blanks.entrySet()) {
      rest = rest.replace(blank.getKey(), blank.getValue());
    }
    rest = (rest + " " + String.join(" ", options)).strip();
    String[] arguments = rest.isEmpty() ? new String[0] : rest.split(" ");
    return InProcess.lumen(folder.resolve(command.group(2)), status, expected, arguments);
  }

  @Override
  public void close() {
    assertThat(commands.stream().map(MatchResult::group))
        .as("commands that were not run")
        .isEmpty();
  }
}
