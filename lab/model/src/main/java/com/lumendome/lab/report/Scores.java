package com.lumendome.lab.report;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Everything measured by a set of viewers. One thread owns it. The scores of several threads or
 * processes add up to those of the run.
 */
public final class Scores {
  private static final String FOLDER = "scores";

  private SortedMap<String, SiteTally> sites = new TreeMap<>();
  private Timeline timeline = new Timeline();
  private SteeringTally steering = new SteeringTally();
  private SortedMap<String, ShowingTally> showings = new TreeMap<>();
  private List<Move> moves = new ArrayList<>();
  private List<Move> flights = new ArrayList<>();
  private List<ViewerFigures> viewers = new ArrayList<>();
  private TraceTally traces = new TraceTally();
  private Distribution saleUs = new Distribution();
  private long dials;

  /** Adds up the scores that every process wrote into a run's folder. */
  public static Scores read(Path runFolder) throws IOException {
    Scores sum = new Scores();
    try (Stream<Path> files = Files.list(runFolder.resolve(FOLDER))) {
      for (Path file : files.sorted().toList()) {
        try {
          sum.add(ReportJson.MAPPER.readValue(file, Scores.class));
        } catch (JacksonException e) {
          throw new BadInputException(
              file + ": not a file of scores: " + e.getOriginalMessage(), e);
        }
      }
    }
    return sum;
  }

  public void write(Path runFolder, String process) throws IOException {
    Path folder = Files.createDirectories(runFolder.resolve(FOLDER));
    ReportJson.MAPPER.writeValue(folder.resolve(process + ".json"), this);
  }

  /** The tally of the viewers whose home this is. */
  public SiteTally site(String id) {
    return sites.computeIfAbsent(id, _ -> new SiteTally());
  }

  public ShowingTally showing(String show) {
    return showings.computeIfAbsent(show, _ -> new ShowingTally());
  }

  /** By show. */
  Map<String, ShowingTally.Figures> showings() {
    Map<String, ShowingTally.Figures> figures = new TreeMap<>();
    showings.forEach((show, tally) -> figures.put(show, tally.figures()));
    return figures;
  }

  public Timeline timeline() {
    return timeline;
  }

  public TraceTally traces() {
    return traces;
  }

  public SteeringTally steering() {
    return steering;
  }

  public void watched(ViewerFigures viewer) {
    viewers.add(viewer);
  }

  /** Of those that have left, in no particular order. */
  public List<ViewerFigures> viewers() {
    return viewers;
  }

  public void moved(Move move) {
    moves.add(move);
  }

  /** A viewer took its connection for lost, and got another, at the same site or elsewhere. */
  public void fled(Move move) {
    flights.add(move);
  }

  /** A viewer has tried to play at a site, or to get base layer from it. */
  public void dialed() {
    dials++;
  }

  /** A viewer has its ticket, so long after it joined. */
  public void sold(long waitUs) {
    saleUs.recordUs(waitUs);
  }

  @Nullable Percentiles sales() {
    return saleUs.inMs();
  }

  public void add(Scores other) {
    other.sites.forEach((id, tally) -> site(id).add(tally));
    other.showings.forEach((show, tally) -> showing(show).add(tally));
    timeline.add(other.timeline);
    steering.add(other.steering);
    traces.add(other.traces);
    moves.addAll(other.moves);
    flights.addAll(other.flights);
    viewers.addAll(other.viewers);
    saleUs.add(other.saleUs);
    dials += other.dials;
  }

  SiteTally allSites() {
    SiteTally sum = new SiteTally();
    sites.values().forEach(sum::add);
    return sum;
  }

  long dials() {
    return dials;
  }

  List<Move> flights() {
    return flights;
  }

  List<Move> moves() {
    return moves;
  }
}
