package com.lumendome.lab.run;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Where a run keeps everything; docs/tasks/running.md lists what. */
public record RunFolder(Path root) {
  private static final String MARK = ".lumen-run";

  /** All that a run writes, and so all that the next run in the same folder may delete. */
  private static final List<String> CONTENTS =
      List.of(
          "cluster.yaml",
          "plan.json",
          "addresses.csv",
          "report.json",
          "links.json",
          "backend.json",
          "sites.json",
          "viewings.jsonl",
          "machine.json",
          "machines",
          "keys",
          "data",
          "shows",
          "logs",
          "record",
          "scores",
          "crowds");

  public RunFolder {
    root = root.toAbsolutePath().normalize();
  }

  /**
   * Clears the folder of an earlier run, and keeps other runs out until the result is closed.
   * Refuses a folder in which that would delete something that no run wrote.
   */
  public FileChannel claim() throws IOException {
    try {
      Files.createDirectories(root);
    } catch (IOException e) {
      throw new BadInputException(root + ": not a folder that can be written", e);
    }
    if (!Files.exists(root.resolve(MARK))) {
      for (String name : CONTENTS) {
        if (Files.exists(root.resolve(name))) {
          throw new BadInputException(
              root
                  + " already has '"
                  + name
                  + "', which a run would replace; choose another folder");
        }
      }
    }
    FileChannel mark =
        FileChannel.open(root.resolve(MARK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (mark.tryLock() == null) {
      mark.close();
      throw new BadInputException(root + ": another run is using this folder");
    }
    CONTENTS.forEach(name -> Folders.delete(root.resolve(name)));
    Files.createDirectories(root.resolve("logs"));
    Files.createDirectories(root.resolve("record"));
    return mark;
  }

  Path clusterFile() {
    return root.resolve("cluster.yaml");
  }

  /** Holds a folder for each of a run's separate machines, with what it sent. */
  Path gathered() {
    return root.resolve("machines");
  }

  Path addressRanges() {
    return root.resolve("addresses.csv");
  }

  Path shows() {
    return root.resolve("shows");
  }

  Path disks() {
    return root.resolve("data");
  }

  /** It exists only if the crowds are to replay them. */
  Path bids() {
    return disks().resolve("taped bids");
  }

  Path data(String node) {
    return disks().resolve(node);
  }

  public Path log(String process) {
    return root.resolve("logs").resolve(process + ".log");
  }

  /** Says that a process has ended, with its last words. */
  String causeOfExit(String name, Process process) {
    String lastLine;
    try (Stream<String> lines = Files.lines(log(name), StandardCharsets.ISO_8859_1)) {
      lastLine = lines.filter(line -> line.matches("\\S.*")).reduce("", (_, next) -> next);
    } catch (IOException e) {
      lastLine = "";
    }
    return "%s ended with status %d: %s (see %s)"
        .formatted(name, process.exitValue(), lastLine, log(name));
  }
}
