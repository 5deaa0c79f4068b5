package com.lumendome.lab.run;

import static com.lumendome.media.Decimals.plain;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.MachineSpread;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Writes the runner's part of lab/checker/README.md: {@code run.txt} and each {@code *.store}. */
public final class RunRecord {
  private static final String FIRST_LINE = "lumen-record 1\n";

  private RunRecord() {}

  /**
   * What {@code run.txt} says.
   *
   * @param mode {@code run} or {@code simulate}
   * @param shows the origin's folder, absolute or relative to the run's
   * @param startUs what the run clock read at the start
   * @param faults as they happened, timed from the start
   */
  public record Run(
      String mode,
      Scenario scenario,
      double linkScale,
      Path shows,
      int players,
      long startUs,
      List<Fault> faults) {

    public void write(Path runFolder) throws IOException {
      try (Writer out = open(runFolder, "run.txt")) {
        out.write("mode " + mode + "\nbyte_scale " + plain(scenario.byteScale()) + "\n");
        out.write("shows" + names(List.of(shows.toString())) + "\nplayers " + players + "\n");
        for (Scenario.Site site : scenario.sites()) {
          // The record has one byte scale, so a site at real size is given as a faster link.
          double exemption = scenario.byteScaleOf(site) / scenario.byteScale();
          String link = plain(site.linkMbps() * linkScale * exemption);
          out.write("site " + site.id() + " " + link + names(site.neighbors()) + "\n");
        }
        for (Scenario.Site site : MachineSpread.wholeSites(scenario)) {
          if (site.machines().count() > 1) {
            out.write("machines " + site.id() + names(site.machines().ids()) + "\n");
          }
        }
        List<String> realSize =
            scenario.sites().stream()
                .filter(Scenario.Site::realSize)
                .map(Scenario.Site::id)
                .toList();
        if (!realSize.isEmpty()) {
          out.write("real_size" + names(realSize) + "\n");
        }
        out.write("origins" + names(scenario.backend().origins()) + "\n");
        for (List<String> group : scenario.backend().traceStores()) {
          out.write("stores" + names(group) + "\n");
        }
        for (Fault fault : faults) {
          out.write(line(fault));
        }
        out.write("end\n");
      }
    }

    /** A drain or a slow disk excuses nothing, so it has no line. */
    private String line(Fault fault) {
      long atUs = startUs + fault.atUs();
      String verb = fault instanceof Fault.Rollback ? "wipe" : fault.verb();
      String head = "fault " + atUs + " " + verb + " " + fault.target();
      return switch (fault) {
        case Fault.Drain _, Fault.SlowDisk _, Fault.NoisyHost _ -> "";
        case Fault.Crash _, Fault.Restart _, Fault.Wipe _, Fault.Rollback _ -> head + "\n";
        case Fault.Pause pause -> head + " " + (atUs + pause.forUs()) + "\n";
        case Fault.Isolate cut -> {
          String from = cut.from().name().toLowerCase(Locale.ROOT);
          yield head + " " + (atUs + cut.forUs()) + " " + from + "\n";
        }
      };
    }
  }

  /** The chunks read back from one trace store. */
  public static final class Store implements Closeable {
    private final Writer out;

    public Store(Path runFolder, String store) throws IOException {
      out = open(runFolder, store + ".store");
      out.write("store " + store + "\n");
    }

    public void chunk(Digest show, String viewer, byte[] chunk) throws IOException {
      String digest = Digest.of(chunk).toString().substring(0, 16);
      out.write("chunk " + show + names(List.of(viewer)) + " " + digest + "\n");
    }

    /** Marks the list as whole. The checker refuses a file that was closed without this. */
    public void end() throws IOException {
      out.write("end\n");
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }

  private static Writer open(Path runFolder, String name) throws IOException {
    Path file = Files.createDirectories(runFolder.resolve("record")).resolve(name);
    Writer out = Files.newBufferedWriter(file);
    out.write(FIRST_LINE);
    return out;
  }

  private static String names(List<String> names) {
    return names.stream()
        .map(name -> " " + URLEncoder.encode(name, UTF_8))
        .collect(Collectors.joining());
  }
}
