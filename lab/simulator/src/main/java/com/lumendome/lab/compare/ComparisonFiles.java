package com.lumendome.lab.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.lab.report.Quality;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.report.ViewerFigures;
import com.lumendome.lab.sim.Simulation.Measured;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/** A comparison as JSON, CSV and SVG, and as one HTML page that needs nothing else. */
public final class ComparisonFiles {
  private record Rows(String caption, List<List<String>> rows) {}

  private record Data(
      String title,
      List<Rows> tables,
      List<Report> reports,
      List<PictureComparison.Run> pictures) {}

  private ComparisonFiles() {}

  /** Each file's name begins with {@code compare}. Returns the page's path. */
  public static Path write(Comparison comparison, Path folder) throws IOException {
    List<Rows> tables =
        comparison.sections().stream()
            .map(section -> new Rows(section.caption(), section.table().rows()))
            .toList();
    Data data =
        new Data(comparison.title(), tables, comparison.reports(), comparison.pictures().runs());
    Files.writeString(
        folder.resolve("compare.json"), ReportJson.MAPPER.writeValueAsString(data) + "\n");
    writeRuns(comparison, folder.resolve("compare.csv"));
    writeViewers(comparison, folder.resolve("compare-viewers.csv"));
    StringBuilder body = new StringBuilder("<h1>" + escaped(data.title()) + "</h1>\n");
    tables.forEach(table -> append(table, body));
    for (Plot plot : Plots.of(comparison)) {
      byte[] svg = plot.svg().getBytes(UTF_8);
      Files.write(folder.resolve("compare-" + plot.name() + ".svg"), svg);
      body.append(
          "<img alt=\"%s\" src=\"data:image/svg+xml;base64,%s\">\n"
              .formatted(plot.title(), Base64.getEncoder().encodeToString(svg)));
    }
    try (InputStream in = ComparisonFiles.class.getResourceAsStream("page.html")) {
      String page = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
      return Files.writeString(folder.resolve("compare.html"), page.replace("<!--body-->", body));
    }
  }

  private static void writeRuns(Comparison comparison, Path file) throws IOException {
    String heads = "worst5_db,mean_db,turn_db,turn_base_share,wasted_share,stall_s";
    try (CSVPrinter out = csv(file, heads)) {
      for (Report report : comparison.reports()) {
        Quality quality = Objects.requireNonNull(report.quality());
        out.printRecord(
            report.policy(),
            report.linkScale(),
            report.seed(),
            quality.view().worst5Db(),
            quality.view().meanDb(),
            quality.view().turnDb(),
            quality.view().turnBaseShare(),
            quality.wastedShare(),
            quality.stallS());
      }
    }
  }

  private static void writeViewers(Comparison comparison, Path file) throws IOException {
    String heads = "viewer,site,join_s,link_mbps,seconds,mean_db,worst_second_db,stall_s";
    try (CSVPrinter out = csv(file, heads)) {
      for (Measured run : comparison.runs()) {
        for (ViewerFigures viewer : run.viewers()) {
          out.printRecord(
              run.report().policy(),
              run.report().linkScale(),
              run.report().seed(),
              viewer.viewer(),
              viewer.site(),
              viewer.joinS(),
              viewer.linkMbps(),
              viewer.seconds(),
              viewer.meanDb(),
              viewer.worstSecondDb(),
              viewer.stallS());
        }
      }
    }
  }

  private static CSVPrinter csv(Path file, String heads) throws IOException {
    return CSVFormat.DEFAULT
        .builder()
        .setRecordSeparator('\n')
        .setHeader(("policy,link_scale,seed," + heads).split(","))
        .get()
        .print(file, UTF_8);
  }

  private static void append(Rows table, StringBuilder html) {
    html.append("<h2>").append(escaped(table.caption())).append("</h2>\n<table>\n");
    for (List<String> row : table.rows()) {
      html.append("<tr>");
      row.forEach(cell -> html.append("<td>").append(escaped(cell)).append("</td>"));
      html.append("</tr>\n");
    }
    html.append("</table>\n");
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
