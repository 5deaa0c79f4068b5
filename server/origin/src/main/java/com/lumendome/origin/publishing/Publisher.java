package com.lumendome.origin.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.CopyLabel;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.LatestPublish;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.StorageThreads;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.TimedRead;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts shows in a folder. A show is built in a hidden folder and renamed into place once it is all
 * on disk, so an origin serves the whole of it or nothing. Publishing the same show again checks
 * every tile and rewrites only what is damaged, or goes on from where it was interrupted.
 */
public final class Publisher {
  /** A file takes up to a block more than its length. A segment has seven, and a folder. */
  private static final int SLACK_BYTES_A_SEGMENT = 8 * 4_096;

  /** Where another tool puts a show that is to be {@link #bringIn brought in}. */
  public static final String INCOMING = ".incoming";

  private static final int MENDING_TRIES = 3;

  private final FolderStorage shows;
  private final Drafts drafts;

  private final Consumer<String> notes;

  public Publisher(Path shows) {
    this(shows, _ -> {});
  }

  public Publisher(Path shows, Consumer<String> notes) {
    this.shows = new FolderStorage(shows);
    this.drafts = new Drafts(this.shows);

    this.notes = notes;
  }

  /** The shows that a publish is making here, or was making when it was interrupted. */
  public List<UnfinishedShow> drafts() throws IOException {
    return drafts.list();
  }

  /** For a folder in which shows wait for their upload: those that are there. */
  public List<UnfinishedShow> waiting() throws IOException {
    List<UnfinishedShow> waiting = new ArrayList<>();
    for (Digest id : FolderStorage.ids(shows)) {
      waiting.add(new UnfinishedShow(id.toString(), Drafts.title(shows.folder(id))));
    }
    return waiting;
  }

  /**
   * Deletes a title's {@link #drafts} or a show that is {@link #waiting}, unless a publish is at
   * work.
   */
  public void discard(UnfinishedShow show) throws IOException {
    synchronized (Publisher.class) {
      try (FileChannel lockFile = openLock();
          FileLock lock = lockFile.tryLock()) {
        if (lock == null) {
          throw new IOException("a publish is at work in " + shows.path() + "; stop it, or wait");
        }
        if (!show.id().isEmpty()) {
          Folders.delete(shows.path().resolve(show.id()));
        } else {
          drafts.deleteAllOf(show.title());
        }
      }
    }
  }

  private FileChannel openLock() throws IOException {
    return FileChannel.open(shows.path().resolve(".lock"), CREATE, WRITE);
  }

  /** Publishes a synthetic show. */
  public Manifest publish(
      String title, long seed, int seconds, double byteScale, IntConsumer progress)
      throws IOException {
    return publish(new SyntheticShow(title, seed, seconds, byteScale), progress);
  }

  /** Stores a show, and leaves a request that the origins commit it. */
  public Manifest publish(ShowMaker maker, IntConsumer progress) throws IOException {
    Copy copy = store(maker, Av1Rule.IF_IT_DISPLACES_NONE, progress);
    new LatestPublish(shows).request(copy.folder(), ShowEntry.unknown(copy.id()));
    return new StoredCopy(shows, copy.folder()).manifest();
  }

  /**
   * Stores a show, which is not on sale until the caller has committed it or left a request.
   *
   * @param progress is told how many segments are done, on the calling thread
   */
  public Copy store(ShowMaker maker, Av1Rule withoutTwin, IntConsumer progress) throws IOException {
    try {
      Files.createDirectories(shows.path());
    } catch (IOException e) {
      throw new BadInputException(shows.path() + " is not a folder, and cannot be made one", e);
    }
    if (!Files.isWritable(shows.path())) {
      throw new BadInputException("this user may not write to " + shows.path());
    }
    return locked(new Job(maker, maker.recipe(), withoutTwin, progress)::run);
  }

  /**
   * Checks every byte of a copy that another tool has made, and stores it as {@link #store} would.
   *
   * @param copy lies in {@link #INCOMING}, or among the shows
   */
  public Copy bringIn(StoredCopy copy, IntConsumer progress) throws IOException {
    return locked(
        () -> {
          Catalog catalog = copy.requireIntact(progress);
          new Attachments(copy).requireIntact();
          ShowFolder source =
              new ShowFolder(((FolderStorage) copy.storage()).path().resolve(copy.folder()));
          CopyLabel label = CopyLabel.unrequested();
          if (copy.storage().equals(shows)) {
            relabel(copy, label);
            return copy.describe(catalog.manifest(), label.date());
          }
          syncAll(source.path());
          putInPlace(source, catalog, label);
          Folders.delete(source.path());
          return stored(catalog, label);
        });
  }

  private static void syncAll(Path folder) throws IOException {
    try (Stream<Path> walk = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> all = walk.filter(Files::exists).toList();
      EachSegment.map(
          all.size(),
          _ -> {},
          it -> {
            AtomicFiles.sync(all.get(it));
            return it;
          });
    }
  }

  private ShowFolder placeOf(Catalog catalog) throws IOException {
    return new ShowFolder(shows.path().resolve(shows.placeOf(catalog.manifest().id()).folder()));
  }

  /** Mends the show's other folders too, since origins may serve any. */
  private Copy stored(Catalog catalog, CopyLabel label) throws IOException {
    ShowFolder sound = placeOf(catalog);
    for (String name : shows.foldersOf(catalog.manifest().id().toString())) {
      ShowFolder other = new ShowFolder(shows.path().resolve(name));
      if (!other.equals(sound) && Files.isDirectory(other.path())) {
        new ShowMending(other, sound, catalog).all();
      }
    }
    return shows.placeOf(catalog.manifest().id()).describe(catalog.manifest(), label.date());
  }

  /** Renames a sound copy into place, or mends from it the one that is there. */
  private void putInPlace(ShowFolder sound, Catalog catalog, CopyLabel label) throws IOException {
    StoredCopy copy = shows.placeOf(catalog.manifest().id());
    ShowFolder place = placeOf(catalog);
    if (!Files.isDirectory(place.path())) {
      Files.deleteIfExists(sound.path().resolve(StoredCopy.STAMP_FILE));
      AtomicFiles.write(sound.published(), label.text().getBytes(UTF_8));
      Folders.delete(place.path());
      Files.move(sound.path(), place.path(), StandardCopyOption.ATOMIC_MOVE);
    } else {
      // An origin may take the copy away, label and all, for an unpublishing that came before.
      for (int tries = 0; tries == 0 || !copy.label().equals(Optional.of(label)); tries++) {
        if (tries == MENDING_TRIES) {
          throw new IOException("the show is being unpublished; publish it again after that");
        }
        relabel(copy, label);
        new ShowMending(place, sound, catalog).all();
      }
    }
    AtomicFiles.sync(shows.path());
  }

  /** Makes it a new copy, which no unpublishing of any release has withdrawn. */
  private void relabel(StoredCopy copy, CopyLabel label) throws IOException {
    Files.deleteIfExists(shows.path().resolve(copy.folder(), StoredCopy.STAMP_FILE));
    copy.label(label);
  }

  /** For after the film's {@link #publish}. The show may lie in any storage. */
  public void mend(EarlierEncoding show, ShowMaker maker, IntConsumer progress) throws IOException {
    ShowFolder work = new ShowFolder(shows.path().resolve(".mending"));
    locked(
        () -> {
          Folders.delete(work.path());
          try {
            Files.createDirectory(work.path());
            show.mend(maker, new ShowDraft(shows.path(), work, Set.of(), progress), notes);
            return show;
          } finally {
            Folders.delete(work.path());
          }
        });
  }

  private <T> T locked(StorageThreads.Work<T> job) throws IOException {
    // A file lock holds off other processes only.
    synchronized (Publisher.class) {
      try (FileChannel lockFile = openLock()) {
        if (lockFile.tryLock() == null) {
          notes.accept("waiting for another publish in " + shows.path());
          lockFile.lock();
        }
        return job.call();
      }
    }
  }

  /** What a show takes on disk, a little over. */
  public static long diskBytes(int seconds, double byteScale) {
    double tiles = IntStream.range(0, Grid.LEVELS).map(Grid::sphereBytes).sum() * byteScale;
    return seconds * ((long) tiles + SegmentIndex.BYTES + SLACK_BYTES_A_SEGMENT);
  }

  private final class Job {
    private final ShowMaker maker;
    private final Digest recipe;
    private final Av1Rule withoutTwin;
    private final IntConsumer progress;
    private final ShowFolder draft = new ShowFolder(shows.path().resolve(Drafts.CURRENT));

    Job(ShowMaker maker, Digest recipe, Av1Rule withoutTwin, IntConsumer progress) {
      this.withoutTwin = withoutTwin;
      this.maker = maker;
      this.recipe = recipe;
      this.progress = progress;
    }

    Copy run() throws IOException {
      drafts.takeUp(recipe, notes);
      try {
        Optional<Catalog> earlier = findEarlier();
        Optional<Copy> repaired = earlier.isPresent() ? repair(earlier.get()) : Optional.empty();
        Copy copy = repaired.isPresent() ? repaired.get() : create();
        drafts.delete(Drafts.CURRENT);
        return copy;
      } finally {
        if (!maker.isWorthResuming() || !Files.exists(draft.segment(0))) {
          drafts.delete(Drafts.CURRENT);
        }
      }
    }

    private Optional<Catalog> findEarlier() throws IOException {
      return shows.folders().stream()
          .gather(Gatherers.mapConcurrent(TimedRead.AT_ONCE, this::asEarlier))
          .flatMap(Optional::stream)
          .findFirst();
    }

    private Optional<Catalog> asEarlier(ShowFolder folder) {
      try {
        if (!TimedRead.within(TimedRead.BRIEF, () -> Drafts.hasRecipe(folder, recipe))) {
          return Optional.empty();
        }
        Catalog catalog = folder.readCatalog();
        return folder.equals(placeOf(catalog)) ? Optional.of(catalog) : Optional.empty();
      } catch (IOException | BadInputException unreadable) {
        return Optional.empty(); // If it is this show, it is about to be written anew.
      }
    }

    private void writeFilm(StoredCopy copy) throws IOException {
      for (FilmCoding made : maker.film().stream().toList()) {
        copy.writeFilm(made, withoutTwin);
      }
    }

    private Copy create() throws IOException {
      Path title = draft.path().resolve(UnfinishedShow.TITLE_FILE);
      AtomicFiles.write(title, maker.title().getBytes(UTF_8));
      AtomicFiles.write(draft.recipe(), (recipe + "\n").getBytes(UTF_8));
      int segments = maker.write(ShowDraft.resumed(shows.path(), draft, 0, progress));
      Catalog catalog = maker.catalog(draft, segments);
      writeFilm(new StoredCopy(shows, Drafts.CURRENT));
      AtomicFiles.write(draft.manifest(), catalog.manifest().encode());
      AtomicFiles.write(draft.catalog(), catalog.encode());
      Files.delete(title);
      CopyLabel label = CopyLabel.unrequested();
      putInPlace(draft, catalog, label);
      writeFilm(shows.placeOf(catalog.manifest().id()));
      return stored(catalog, label);
    }

    /**
     * Empty if an origin took the copy away, for an unpublishing that came before its new label.
     */
    private Optional<Copy> repair(Catalog catalog) throws IOException {
      StoredCopy copy = shows.placeOf(catalog.manifest().id());
      ShowFolder show = new ShowFolder(shows.path().resolve(copy.folder()));
      int segments = catalog.manifest().segments();
      Set<Integer> intact = copy.intactSegments(catalog, progress);
      // Inside the show, which may be a link to another disk.
      ShowFolder mended = new ShowFolder(show.path().resolve(Drafts.CURRENT));
      try {
        if (intact.size() < segments) {
          Files.createDirectories(mended.path());
          maker.write(new ShowDraft(shows.path(), mended, intact, progress));
          for (int segment = 0; segment < segments; segment++) {
            if (!intact.contains(segment)) {
              new ShowMending(show, mended, catalog).segment(segment);
            }
          }
        }
      } finally {
        Folders.delete(mended.path());
      }
      writeFilm(copy);
      CopyLabel label = CopyLabel.unrequested();
      relabel(copy, label);
      return Files.exists(show.manifest()) ? Optional.of(stored(catalog, label)) : Optional.empty();
    }
  }
}
