package com.lumendome.lab.sim;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.run.ShowCache;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.EachSegment;
import com.lumendome.origin.ShowFolder;
import com.lumendome.origin.Synthesizer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A show with the real sizes, PSNRs and hash trees, but no bytes. A synthetic one has made-up tile
 * digests. Any thread may use it.
 */
final class PhantomShow {
  private final IntFunction<SegmentIndex> source;
  private final Catalog catalog;
  private final Digest id;

  /** Only the segments that somebody has asked for. */
  private final AtomicReferenceArray<SegmentIndex> indexes;

  PhantomShow(Scenario.Show show, double byteScale) {
    indexes = new AtomicReferenceArray<>(show.seconds());
    if (show.video() == null) {
      source = synthetic(show, byteScale);
      List<Digest> digests =
          IntStream.range(0, show.seconds())
              .parallel()
              .mapToObj(i -> source.apply(i).digest())
              .toList();
      catalog = Catalog.of(show.id(), byteScale, digests);
    } else {
      try (ShowCache cache = ShowCache.ofUser()) {
        ShowFolder folder = new ShowFolder(cache.get(show, byteScale, System.err::println));
        catalog = folder.readCatalog();
        source = EachSegment.map(show.seconds(), _ -> {}, folder::readIndex)::get;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    id = catalog.manifest().id();
  }

  Digest id() {
    return id;
  }

  Catalog catalog() {
    return catalog;
  }

  int segments() {
    return indexes.length();
  }

  SegmentIndex index(int segment) {
    if (indexes.get(segment) == null) {
      indexes.compareAndSet(segment, null, source.apply(segment));
    }
    return indexes.get(segment);
  }

  /** What a source that has the whole show answers. */
  Answer answer(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles _ -> new Answer.ShowFiles(catalog);
      case Wanted.Head(_, int segment) when segment < 0 || segment >= segments() ->
          new Answer.Failed(Answer.Reason.MISSING, "no such segment");
      case Wanted.Head(_, int segment) ->
          new Answer.Head(index(segment), Phantom.of(index(segment), Pieces.BASE), null);
      case Wanted.Tiles tiles ->
          new Answer.Tiles(
              Arrays.stream(tiles.which().numbers())
                  .<Payload>mapToObj(piece -> Phantom.of(tiles.index(), piece))
                  .toList());
    };
  }

  /** Writes what the checker needs of an origin's folder. */
  void write(Path showsFolder) throws IOException {
    Path folder = Files.createDirectories(showsFolder.resolve(id.toString()));
    Files.write(folder.resolve("manifest"), catalog.manifest().encode());
    Files.write(folder.resolve("catalog"), catalog.encode());
    for (int segment = 0; segment < segments(); segment++) {
      if (indexes.get(segment) != null) {
        Path own = Files.createDirectories(folder.resolve(Integer.toString(segment)));
        Files.write(own.resolve("index"), index(segment).encode());
      }
    }
  }

  private static IntFunction<SegmentIndex> synthetic(Scenario.Show show, double byteScale) {
    Synthesizer synthesizer = new Synthesizer(show.seed(), show.seconds(), byteScale);
    long digestSeed =
        new SplittableRandom(show.seed() << Integer.SIZE ^ show.id().hashCode()).nextLong();
    return segment -> {
      SplittableRandom random = new SplittableRandom(digestSeed + segment);
      return synthesizer.index(
          segment,
          (_, _) ->
              new Digest(
                  random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong()));
    };
  }
}
