package com.lumendome.lab.run.shows;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.cache.CacheFolder;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.lab.crowd.CrowdRehearsal;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Puts a catalogue that is made of the {@link SegmentPool} on the disks of edges that have yet to
 * start. Each distinct stretch is written once, by the edge's own code, and its repeats are hard
 * links. An edge finds ordinary extents, and counts every one of them.
 */
public final class WarmDisks {
  private static final String BASE = ".base";
  private static final String SHARP = ".sharp";
  private static final List<String> LAYERS = List.of(BASE, SHARP);

  /** A file of ext4 may have 65,000 names. */
  private static final int MOST_LINKS = 60_000;

  /** Beside the nodes' disks. No node's id has a space. */
  private static final String COMMON = "warm shows";

  private record Stretch(
      CacheFolder cache,
      ShowFolder origin,
      Digest show,
      int number,
      List<Digest> indexes,
      List<String> layers) {
    Path file(String layer) {
      return cache.root().resolve(show.toString()).resolve(number + layer);
    }
  }

  private WarmDisks() {}

  /** Whether this warms the scenario's disks. If not, its edges can warm themselves. */
  public static boolean areNeededFor(Scenario scenario) {
    return scenario.backend().cache().warm() && SegmentPool.isNeededOnDisk(scenario);
  }

  /** Leaves alone a node that is no edge, or has run before. */
  public static void lay(
      Scenario scenario,
      ClusterFile cluster,
      List<Member> nodes,
      ShowCache shows,
      Consumer<String> steps)
      throws IOException {
    if (!areNeededFor(scenario)) {
      return;
    }
    List<Stretch> stretches = new ArrayList<>();
    CacheFolder common = new CacheFolder(cluster.settings().data().resolve(COMMON));
    for (Member node : nodes) {
      CacheFolder own = new CacheFolder(cluster.dataFolder(node.id()).resolve("cache"));
      if (node.role() == Role.EDGE && !Files.exists(own.root())) {
        CacheFolder cache = mayShare(cluster.site(node.id()), scenario) ? common : own;
        List<Scenario.Show> whole = showsAt(node.id(), scenario);
        for (Scenario.Show show : whole) {
          Path published = shows.get(scenario, show, steps);
          Path laid = cache.root().resolve(published.getFileName());
          if (!Files.exists(laid)) {
            stretches.addAll(begin(cache, new ShowFolder(published), LAYERS));
          }
          if (cache.equals(common)) {
            Files.createSymbolicLink(
                Files.createDirectories(own.root()).resolve(laid.getFileName()), laid);
          }
        }
        for (Scenario.Show show : scenario.shows()) {
          if (scenario.backend().cache().mirrored() && !whole.contains(show)) {
            ShowFolder published = new ShowFolder(shows.get(scenario, show, steps));
            stretches.addAll(begin(own, published, List.of(BASE)));
          }
        }
      }
    }
    List<List<Stretch>> groups =
        List.copyOf(stretches.stream().collect(Collectors.groupingBy(Stretch::indexes)).values());
    if (!groups.isEmpty()) {
      steps.accept("Warming the sites' disks");
      EachSegment.map(
          groups.size(),
          _ -> {},
          group -> {
            writeAll(groups.get(group));
            return group;
          });
    }
  }

  /** A fleet would need millions of links, so edges that never evict share each show's folder. */
  private static boolean mayShare(SiteSpec edge, Scenario scenario) {
    return scenario.sites().size() > 1
        && (long) edge.cacheDiskMb() << 20 > 2 * SegmentPool.wholeBytes(scenario);
  }

  private static List<Scenario.Show> showsAt(String site, Scenario scenario) {
    return scenario
        .warmViewers()
        .filter(
            viewer ->
                CrowdRehearsal.isItsSite(site)
                    || scenario.site(viewer.site()).machines().ids().contains(site))
        .map(Scenario.Viewer::show)
        .distinct()
        .map(scenario::show)
        .toList();
  }

  /** Writes the show's own files, and lists its stretches. */
  private static List<Stretch> begin(CacheFolder cache, ShowFolder origin, List<String> layers)
      throws IOException {
    Catalog catalog = origin.readCatalog();
    cache.write(catalog);
    Digest show = catalog.manifest().id();
    List<List<Digest>> indexes =
        IntStream.range(0, catalog.manifest().segments())
            .mapToObj(catalog::indexDigest)
            .gather(Gatherers.windowFixed(ExtentName.SEGMENTS))
            .toList();
    return IntStream.range(0, indexes.size())
        .mapToObj(number -> new Stretch(cache, origin, show, number, indexes.get(number), layers))
        .toList();
  }

  private static void writeAll(List<Stretch> alike) throws IOException {
    for (int i = 0; i < alike.size(); i++) {
      if (i % MOST_LINKS == 0) {
        write(alike.get(i));
      } else {
        for (String layer : alike.get(i).layers) {
          Files.createLink(alike.get(i).file(layer), alike.get(i - i % MOST_LINKS).file(layer));
        }
      }
    }
    for (int i = 0; i < alike.size(); i += MOST_LINKS) {
      if (!alike.get(i).layers.contains(SHARP)) {
        Files.delete(alike.get(i).file(SHARP));
      }
    }
  }

  /** It syncs, or the kernel would write gigabytes in the middle of the run. */
  private static void write(Stretch stretch) throws IOException {
    for (int slot = 0; slot < stretch.indexes.size(); slot++) {
      int segment = stretch.number * ExtentName.SEGMENTS + slot;
      SegmentIndex index = stretch.origin.readIndex(segment);
      Bytes[] packs = new Bytes[Grid.LEVELS];
      for (int level = 0; level < Grid.LEVELS; level++) {
        packs[level] =
            new Bytes(ByteBuffer.wrap(Files.readAllBytes(stretch.origin.pack(segment, level))));
      }
      stretch.cache.write(
          new Wanted.Tiles(stretch.show, segment, index, Pieces.ALL),
          Arrays.stream(Pieces.ALL.numbers())
              .<Payload>mapToObj(
                  it ->
                      packs[Pieces.level(it)].slice(
                          Pieces.offset(index, it), Pieces.size(index, it)))
              .toList());
    }
    for (String layer : LAYERS) {
      AtomicFiles.sync(stretch.file(layer));
    }
  }
}
