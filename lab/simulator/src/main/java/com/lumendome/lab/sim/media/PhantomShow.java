package com.lumendome.lab.sim.media;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.ModelDisk;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.film.EncodedFilm;
import com.lumendome.lab.run.shows.SegmentPool;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Synthesizer;
import com.lumendome.origin.publishing.SyntheticShow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A show with the real sizes, PSNRs and hash trees, but no bytes. Its tiles' digests are made up.
 * Any thread may use it.
 */
public final class PhantomShow {
  private final IntFunction<SegmentIndex> source;
  private final Catalog catalog;
  private final Digest id;

  /** Only the segments that somebody has asked for. */
  private final AtomicReferenceArray<SegmentIndex> indexes;

  private @Nullable ModelDisk onDisk;
  private @Nullable ModelDisk baseOnDisk;

  PhantomShow(Scenario.Show show, double byteScale) {
    indexes = new AtomicReferenceArray<>(show.seconds());
    source =
        synthetic(
            new Synthesizer(show.seed(), show.seconds(), byteScale),
            show.seed() << Integer.SIZE ^ show.id().hashCode());
    catalog = Catalog.of(show.id(), byteScale, indexDigests());
    id = catalog.manifest().id();
  }

  /** A show that repeats a film. */
  PhantomShow(String title, int seconds, EncodedFilm film) {
    indexes = new AtomicReferenceArray<>(seconds);
    source = segment -> film.table().index(segment, title.hashCode());
    catalog = Catalog.of(title, film.format(), indexDigests());
    id = catalog.manifest().id();
  }

  /** The same, with the digests of a pool that holds the film a whole number of times. */
  PhantomShow(Scenario.Show show, EncodedFilm film, PhantomShow pool) {
    int filmSeconds = film.table().seconds();
    int offset = filmSeconds * Math.floorMod(show.id().hashCode(), pool.segments() / filmSeconds);
    IntUnaryOperator number = segment -> (segment + offset) % pool.segments();
    indexes = new AtomicReferenceArray<>(show.seconds());
    source = segment -> pool.index(number.applyAsInt(segment));
    List<Digest> digests =
        IntStream.range(0, segments()).map(number).mapToObj(pool.catalog::indexDigest).toList();
    catalog = Catalog.of(show.id(), film.format(), digests);
    id = catalog.manifest().id();
  }

  PhantomShow(SegmentPool segments) {
    SyntheticShow pool = segments.maker();
    indexes = new AtomicReferenceArray<>(pool.seconds());
    source = synthetic(pool.synthesizer(), 0);
    catalog = Catalog.of(pool.title(), segments.byteScale(), indexDigests());
    id = catalog.manifest().id();
  }

  /** A show that is made of the pool's segments. */
  PhantomShow(Scenario.Show show, SegmentPool segments, PhantomShow pool) {
    int[] numbers = segments.numbers(show);
    indexes = new AtomicReferenceArray<>(show.seconds());
    source = segment -> pool.index(numbers[segment]);
    catalog = segments.catalogOf(show, pool.catalog);
    id = catalog.manifest().id();
  }

  private List<Digest> indexDigests() {
    return IntStream.range(0, segments())
        .parallel()
        .mapToObj(i -> source.apply(i).digest())
        .toList();
  }

  public Digest id() {
    return id;
  }

  Catalog catalog() {
    return catalog;
  }

  public int segments() {
    return indexes.length();
  }

  public SegmentIndex index(int segment) {
    if (indexes.get(segment) == null) {
      indexes.compareAndSet(segment, null, source.apply(segment));
    }
    return indexes.get(segment);
  }

  /** A disk with just this show, which all warm sites share. */
  synchronized ModelDisk onDisk() {
    if (onDisk == null) {
      onDisk = new ModelDisk(this::answer);
      onDisk.warm(catalog);
    }
    return onDisk;
  }

  /** The same with only its base layer. */
  synchronized ModelDisk baseOnDisk() {
    if (baseOnDisk == null) {
      baseOnDisk = new ModelDisk(this::answer);
      baseOnDisk.mirror(catalog);
    }
    return baseOnDisk;
  }

  /** What a source that has the whole show answers. */
  public Answer answer(Wanted wanted) {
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

  /** Writes what the checker needs of an origin's folder. A segment that repeats is a link. */
  public static void write(Collection<PhantomShow> shows, Path showsFolder) throws IOException {
    Map<Digest, Path> written = new HashMap<>();
    for (PhantomShow show : shows) {
      Path folder = Files.createDirectories(showsFolder.resolve(show.id.toString()));
      Files.write(folder.resolve("manifest"), show.catalog.manifest().encode());
      Files.write(folder.resolve("catalog"), show.catalog.encode());
      for (int segment = 0; segment < show.segments(); segment++) {
        if (show.indexes.get(segment) != null) {
          Path own = folder.resolve(Integer.toString(segment));
          Path first = written.putIfAbsent(show.catalog.indexDigest(segment), own);
          if (first == null) {
            Files.write(
                Files.createDirectories(own).resolve("index"), show.index(segment).encode());
          } else {
            Files.createSymbolicLink(own, folder.relativize(first));
          }
        }
      }
    }
  }

  private static IntFunction<SegmentIndex> synthetic(Synthesizer synthesizer, long seed) {
    long digestSeed = new SplittableRandom(seed).nextLong();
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
