package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.media.Grid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The recorded traces of one video, one for each viewer, in order of name. */
record Video(List<TraceSource> traces) {
  /** Which videos to use, so that nothing is measured on what it was fitted to. */
  enum Part {
    /** The first half, by name. */
    FITTING,

    /** The rest. */
    MEASURING,

    ALL
  }

  /** Finds a folder's videos: each of its folders that has trace files. */
  static List<Video> list(YamlValue folder, Part part) {
    List<Video> all;
    try (Stream<Path> entries = Files.list(folder.path())) {
      all =
          entries
              .filter(Files::isDirectory)
              .sorted()
              .map(TraceFiles::list)
              .filter(files -> !files.isEmpty())
              .map(
                  files ->
                      new Video(files.stream().<TraceSource>map(TraceSource.File::new).toList()))
              .toList();
    } catch (IOException e) {
      throw folder.error(folder.path() + " is not a folder that can be read");
    }
    List<Video> videos =
        switch (part) {
          case FITTING -> all.subList(0, all.size() / 2);
          case MEASURING -> all.subList(all.size() / 2, all.size());
          case ALL -> all;
        };
    if (videos.isEmpty()) {
      throw folder.error(
          folder.path() + " has too few videos; each is a folder of .csv trace files");
    }
    return videos;
  }

  /** At most half of the viewers, none of whom is scored. */
  List<TraceSource> history(int wanted) {
    return traces.subList(0, Math.min(wanted, traces.size() / 2));
  }

  /** The same viewers with or without history, so that the two can be compared. */
  List<TraceSource> scored() {
    return traces.subList(traces.size() / 2, traces.size());
  }

  int seconds() {
    long endUs = scored().stream().mapToLong(trace -> trace.load().endUs()).max().orElseThrow();
    return (int) Math.max(1, Math.round((double) endUs / Grid.SEGMENT_US));
  }
}
