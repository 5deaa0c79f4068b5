package com.lumendome.check.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The contents of {@code run.txt}. */
public record Run(
    boolean simulated,
    double byteScale,
    Path shows,
    int players,
    Map<String, Site> sites,
    List<Machines> shared,
    Set<String> realSize,
    List<String> origins,
    List<List<String>> storeGroups,
    Faults faults) {

  private static final List<String> REQUIRED =
      List.of("mode", "byte_scale", "shows", "players", "site");

  public record Site(String name, double linkMbps) {}

  /** The edges that are one site, behind one link. */
  public record Machines(String site, List<Site> edges) {}

  /** Reads the file, which lies in the {@code record} folder of {@code dir}. */
  public static Run read(MappedRecord file, Path dir) {
    boolean simulated = false;
    double byteScale = 1;
    Path shows = dir;
    int players = 0;
    Map<String, Site> sites = new HashMap<>();
    List<Machines> shared = new ArrayList<>();
    Set<String> realSize = new HashSet<>();
    List<String> origins = new ArrayList<>();
    List<List<String>> storeGroups = new ArrayList<>();
    Faults faults = new Faults();
    Set<String> seen = new HashSet<>();
    Cursor in = file.open();
    for (String word = in.name(); !word.equals("end"); word = in.name()) {
      seen.add(word);
      switch (word) {
        case "mode" -> simulated = isSimulated(in);
        case "byte_scale" -> byteScale = byteScale(in);
        case "shows" -> shows = path(in, dir);
        case "players" -> players = in.count();
        case "site" -> {
          Site site = new Site(in.name(), in.decimal());
          names(in); // Its neighbors, on which no promise depends.
          if (sites.put(site.name, site) != null) {
            throw in.error("site " + site.name + " is listed twice");
          }
        }
        case "machines" -> shared.add(machines(in, sites, shared));
        case "real_size" -> realSize.addAll(names(in));
        case "origins" -> origins.addAll(names(in));
        case "stores" -> storeGroups.add(names(in));
        case "fault" -> faults.read(in);
        default -> throw in.error("no line starts with '" + word + "'");
      }
      in.endLine();
    }
    for (String word : REQUIRED) {
      if (!seen.contains(word)) {
        throw in.error("there is no '" + word + "' line");
      }
    }
    if (players == 0) {
      throw in.error("a run with no players proves nothing");
    }
    for (Machines site : shared) {
      if (!sites.containsKey(site.site) && !faults.onsetsUs(site.site).isEmpty()) {
        throw in.error("a fault names a node, so give one for each machine of " + site.site);
      }
    }
    in.endLastLine();
    return new Run(
        simulated,
        byteScale,
        shows,
        players,
        sites,
        shared,
        realSize,
        origins,
        storeGroups,
        faults);
  }

  /** When every origin was down, paused or cut off. */
  public Spans noOrigin() {
    return origins.stream().map(faults::impaired).reduce(Spans::and).orElse(Spans.NEVER);
  }

  /** When every site that has tiles of this one's size was down, paused or cut off. */
  public Spans noSiteLike(Site home) {
    return sites.keySet().stream()
        .filter(site -> realSize.contains(site) == realSize.contains(home.name))
        .map(faults::impaired)
        .reduce(Spans::and)
        .orElse(Spans.NEVER);
  }

  /** Reads a site's name. */
  public Site site(Cursor in) {
    return site(in, sites);
  }

  private static Site site(Cursor in, Map<String, Site> sites) {
    String name = in.name();
    Site site = sites.get(name);
    if (site == null) {
      throw in.error("run.txt lists no site " + name);
    }
    return site;
  }

  private static Machines machines(Cursor in, Map<String, Site> sites, List<Machines> earlier) {
    String name = in.name();
    List<Site> edges = new ArrayList<>();
    do {
      Site edge = site(in, sites);
      if (edges.contains(edge) || earlier.stream().anyMatch(it -> it.edges.contains(edge))) {
        throw in.error(edge.name + " is listed twice as a machine");
      }
      edges.add(edge);
      if (edge.linkMbps != edges.getFirst().linkMbps) {
        throw in.error("the machines of " + name + " differ in their link");
      }
    } while (!in.atEndOfLine());
    return new Machines(name, edges);
  }

  private static boolean isSimulated(Cursor in) {
    return switch (in.name()) {
      case "run" -> false;
      case "simulate" -> true;
      default -> throw in.error("the mode is 'run' or 'simulate'");
    };
  }

  private static double byteScale(Cursor in) {
    double scale = in.decimal();
    if (scale <= 0 || scale > 1) {
      throw in.error("a byte scale is above 0 and at most 1");
    }
    return scale;
  }

  private static Path path(Cursor in, Path dir) {
    try {
      return dir.resolve(URLDecoder.decode(in.name(), UTF_8));
    } catch (IllegalArgumentException e) {
      throw in.error("not a form-encoded path");
    }
  }

  private static List<String> names(Cursor in) {
    List<String> names = new ArrayList<>();
    while (!in.atEndOfLine()) {
      names.add(in.name());
    }
    return names;
  }
}
