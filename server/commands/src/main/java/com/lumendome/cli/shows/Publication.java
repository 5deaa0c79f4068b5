package com.lumendome.cli.shows;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.client.ControlClient;
import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer.Sighting;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.publishing.EarlierEncoding;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.FolderStorage.Show;
import com.lumendome.origin.storage.LatestPublish;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.packager.about.Stills;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A publish's dealings with the catalogue. Before the cluster runs, or without the operator's
 * credential, it leaves a request in the storage, which an origin commits.
 */
final class Publication implements AutoCloseable {
  /** Publishing needs no origin, so a silent one must not hold it up for long. */
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(4);

  /** How long an origin may take to look at one segment's files, as on a network share. */
  private static final Duration CHECK_A_SEGMENT = Duration.ofMillis(20);

  private static final Duration LOOK_PAUSE = Duration.ofMillis(500);

  private record Clients(OriginClient origins, ControlClient log) {}

  private final ClusterFile cluster;
  private final Consumer<String> notes;
  private final Optional<Clients> clients;
  private List<ShowEntry> committed = List.of();

  /** Set once a running cluster's log has not answered, which is not waited for again. */
  private @Nullable String logFailure;

  Publication(ClusterFile cluster, Consumer<String> notes) {
    this.cluster = cluster;
    this.notes = notes;
    clients = connect(cluster);
  }

  /** Empty if it cannot be asked. It throws during an upgrade, when nothing may be published. */
  Optional<ShowCatalogue> catalogue() {
    return view(ShowCatalogue.KIND).map(it -> it.part(ShowCatalogue.KIND));
  }

  /** The same, with the shows' notes. */
  Optional<ControlView> view() {
    return view(ShowCatalogue.KIND, ShowNotes.KIND);
  }

  private Optional<ControlView> view(PartKind<?>... parts) {
    Optional<ControlView> view;
    try {
      view = running().map(up -> up.log.view(parts));
    } catch (LogUnavailableException e) {
      logFailure = String.valueOf(e.getMessage());
      return Optional.empty();
    }
    view.ifPresent(it -> it.require(Format.NEWEST, "publishing"));
    return view;
  }

  /** The prefix that a bucket must take this show under. */
  String folderIn(ShowStorage bucket, String id) throws IOException {
    Optional<ShowEntry> known = catalogue().map(it -> it.listing(id)).filter(ShowEntry::isKnown);
    return known.isPresent()
        ? known.get().folder()
        : bucket.foldersOf(id).stream()
            .max(Comparator.comparingLong(ShowEntry::serialIn))
            .orElse(id);
  }

  /**
   * The rule under which the log is to judge an AV1 show of this film. An encode takes hours, so
   * this refuses one that the log would refuse now.
   */
  Av1Rule ruleFor(FilmCoding film, String title, ShowStorage storage) throws IOException {
    Optional<List<ShowEntry>> versions = catalogue().map(it -> it.named(title));
    if (ShowCatalogue.isSoldInH264(film, versions.orElse(List.of()))) {
      return Av1Rule.NEVER;
    }
    boolean storedForAll = false;
    for (StoredCopy version : StoredCopy.ofTitle(storage, title)) {
      List<FilmCoding> films = version.films();
      if (films.contains(new FilmCoding(film.source(), VideoCodec.H264))) {
        return Av1Rule.NEVER;
      }
      storedForAll |= films.stream().noneMatch(it -> it.codec() == VideoCodec.AV1);
    }
    if (versions.map(known -> ShowCatalogue.wouldDisplaceH264(film, known)).orElse(storedForAll)) {
      throw new BadInputException(
          "this AV1 show would take the title's H.264 version off sale, which is not known to be of the same file and options."
              + " Publish the film without --codec first, or give --av1-only");
    }
    return Av1Rule.IF_IT_DISPLACES_NONE;
  }

  /**
   * The copies of the shows on sale that the same film gave under other ids. One that is lost is to
   * be put in this storage.
   */
  List<EarlierEncoding> earlierEncodings(Copy published, ShowMaker maker, ShowStorage storage)
      throws IOException {
    FilmCoding film = maker.film().orElseThrow();
    Optional<ShowCatalogue> known = catalogue();
    if (known.isEmpty()) {
      return EarlierEncoding.storedBeside(published, storage, maker);
    }
    List<EarlierEncoding> found = new ArrayList<>();
    for (ShowEntry show : known.get().named(published.title())) {
      if (!show.sellable()
          || !show.isIn(film.codec())
          || !show.isOf(film)
          || show.id().equals(published.id())) {
        continue;
      }
      List<String> folders =
          storage.isBucket()
              ? List.of(show.folder())
              : StoredCopy.among(storage.names("")).stream()
                  .filter(it -> it.startsWith(show.id()))
                  .toList();
      for (String folder :
          folders.isEmpty() && mayBeLost(show.id()) ? List.of(show.folder()) : folders) {
        found.add(new EarlierEncoding(show, new StoredCopy(storage, folder)));
      }
    }
    return found;
  }

  /** False only if origins answer, and each of those has the show. */
  private boolean mayBeLost(String id) {
    List<Sighting> seen = look(id).seen();
    return seen.isEmpty() || seen.stream().anyMatch(it -> it.whole().isEmpty());
  }

  OriginClient.Sightings look(String idOrTitle) {
    return running()
        .map(up -> up.origins.look(idOrTitle))
        .orElse(new OriginClient.Sightings(List.of(), Map.of()));
  }

  /** The same with notes, which origins find in the copy if the log does not get them from here. */
  void commit(ShowStorage storage, Copy copy, AboutDraft draft) throws IOException {
    StoredCopy stored = new StoredCopy(storage, copy.folder());
    if (copy.film() != null) {
      addThumbnails(stored, draft);
    }
    new AboutFolder(stored).publish(draft);
    commit(storage, copy);
    if (!committed.isEmpty() && !draft.about().equals(About.NONE)) {
      var _ = ShowNotes.offer(clients.orElseThrow().log, copy.id(), draft.about()).join();
    }
  }

  /** Adds thumbnails to the notes, unless the show is synthetic. */
  void addThumbnails(StoredCopy stored, AboutDraft draft) throws IOException {
    try {
      Stills.addThumbnails(stored, draft);
    } catch (Ffmpeg.Failure e) {
      notes.accept("the show gets no thumbnails, since ffmpeg says: " + e.getMessage());
    }
  }

  /** Puts a copy that this command has stored on sale, or leaves a request and says why. */
  void commit(ShowStorage storage, Copy copy) throws IOException {
    commit(storage, List.of(copy), new CatalogueChange.Sell(copy, storage.isBucket()), null);
  }

  /** The same for a correction and its twin, which go on sale together. */
  void commit(ShowStorage storage, CatalogueChange.Correct correction) throws IOException {
    try {
      commit(storage, correction.copies(), correction, correction.premise());
    } catch (BadInputException refused) {
      throw new IOException(
          "%s. Repeat the command to correct what is on sale now; 'lumen shows' names any copy that is left over"
              .formatted(refused.getMessage()),
          refused);
    }
  }

  private void commit(
      ShowStorage storage, List<Copy> copies, CatalogueChange change, @Nullable Premise premise)
      throws IOException {
    Optional<ControlView> log = view();
    Optional<ShowCatalogue> seen = log.map(it -> it.part(ShowCatalogue.KIND));
    if (log.isEmpty()) {
      request(storage, copies, seen, premise);
      if (logFailure != null) {
        throw stillPending(logFailure);
      }
      notes.accept(
          "the show is stored, and not on sale yet, since %s. An origin publishes it on finding it%s. One that was unpublished needs 'publish --keep' as well"
              .formatted(
                  clients.isEmpty()
                      ? "this machine has no operator's credential"
                      : "no node answers",
                  premise == null ? "" : ", unless its source's notes were edited"));
      return;
    }
    copyInheritedFiles(storage, copies.getFirst(), log.get());
    for (Copy copy : copies) {
      if (!isHeld(storage, copy, seen.orElseThrow().listing(copy.id()))) {
        request(storage, copies, seen, premise);
        notes.accept(
            "the show is written, and not on sale yet, since no origin lists it. Copy it to an origin's folder, or see 'lumen status'");
        return;
      }
    }
    try {
      new LatestPublish(storage).note(sell(copies.getFirst(), change).published());
    } catch (LogUnavailableException e) {
      request(storage, copies, seen, premise);
      throw stillPending(String.valueOf(e.getMessage()));
    } catch (BadInputException lacksTwin) {
      if (premise != null || copies.getFirst().withoutTwin() != Av1Rule.NEVER) {
        throw lacksTwin;
      }
      // The twin may be on its way.
      request(storage, copies, seen, null);
      throw new IOException(lacksTwin.getMessage(), lacksTwin);
    }
  }

  /** A twin's comes first, since it waits for its show, which would go on sale without it. */
  private static void request(
      ShowStorage storage,
      List<Copy> copies,
      Optional<ShowCatalogue> seen,
      @Nullable Premise premise)
      throws IOException {
    for (Copy copy : copies.reversed()) {
      new LatestPublish(storage)
          .request(
              copy.folder(),
              seen.map(it -> it.listing(copy.id())).orElse(ShowEntry.unknown(copy.id())),
              copy.recipe() == null ? null : premise);
    }
  }

  /** To commit a show that no origin holds would stop the sales of its title. */
  private boolean isHeld(ShowStorage storage, Copy copy, ShowEntry seen) throws IOException {
    // Origins that have seen the copy can sell it from the moment of the commit.
    OriginClient.Sightings look = lookPatiently(copy);
    if (storage.isBucket()) {
      return true;
    }
    if (seen.sellable()
        && !isBeingChecked(copy.id(), look)
        && look.whole().stream().noneMatch(it -> it.date().equals(copy.date()))) {
      requireSilentServer(storage, look);
    }
    return !look.whole().isEmpty();
  }

  /**
   * The copy will have the notes of its film's other encodings. Origins would copy their files too,
   * but those shows may be unpublished the next moment.
   */
  private static void copyInheritedFiles(ShowStorage storage, Copy copy, ControlView log)
      throws IOException {
    FilmCoding film = copy.film();
    AboutFolder own = new AboutFolder(new StoredCopy(storage, copy.folder()));
    for (ShowEntry other : log.part(ShowCatalogue.KIND).named(copy.title())) {
      if (film != null && other.sellable() && other.isOf(film) && !other.id().equals(copy.id())) {
        AboutFolder theirs = new AboutFolder(CorrectedShow.copyOf(other, storage));
        for (String name : log.part(ShowNotes.KIND).of(other.id()).shared().files()) {
          for (byte[] bytes : theirs.file(name).stream().toList()) {
            own.add(bytes);
          }
        }
      }
    }
  }

  /**
   * Commits a copy that origins hold. It throws {@link LogUnavailableException} if the log is out
   * of reach.
   */
  ShowEntry sell(Copy copy, boolean inBucket) throws IOException {
    return sell(copy, new CatalogueChange.Sell(copy, inBucket));
  }

  private ShowEntry sell(Copy copy, CatalogueChange change) throws IOException {
    Clients up = clients.orElseThrow();
    CatalogueClient.Done done = new CatalogueClient(up.log).commit(change);
    ShowEntry show = done.entries().getFirst();
    if (!show.sellable() || !show.copies().contains(copy.date())) {
      throw new IOException("the show was unpublished meanwhile; publish it again if you want it");
    }
    committed = done.entries();
    AccessClient nodes = new AccessClient(cluster, up.origins.client());
    if (!show.withdrawn().isEmpty() || !show.withdrawnStamps().isEmpty()) {
      // Until they have the change, sites refuse its earlier tickets.
      nodes
          .confirm(up.log.lastEntry(), done.index(), List.of())
          .inDoubt()
          .forEach(why -> notes.accept("not yet known to " + why));
    }
    catalogue().ifPresent(now -> tellOfOtherVersions(show, now, nodes));
    return show;
  }

  private void tellOfOtherVersions(ShowEntry show, ShowCatalogue catalogue, AccessClient nodes) {
    catalogue
        .version(show.title())
        .filter(sold -> sold.encodings().stream().noneMatch(it -> it.id().equals(show.id())))
        .ifPresent(
            sold ->
                notes.accept(
                    "the title goes on selling its later version %s. If that is a correction, repeat it to bring it any new twin or rendition. To sell this show instead, unpublish that id"
                        .formatted(sold.show().id())));
    List<Show> versions =
        catalogue.named(show.title()).stream().filter(ShowEntry::sellable).map(Show::of).toList();
    if (versions.size() > 1) {
      SoldVersion.among(versions, nodes.survey()).forEach(sold -> notes.accept(sold.notice()));
    }
  }

  /** For work that needs the log unless the cluster is stopped. */
  void requireNoSilentLog() {
    if (logFailure != null) {
      throw new Outcome.NotCommitted(logFailure).failure();
    }
  }

  void note(String note) {
    notes.accept(note);
  }

  /** The shows that have been put on sale. */
  List<ShowEntry> committed() {
    return committed;
  }

  @Override
  public void close() {
    clients.ifPresent(
        both -> {
          both.origins.client().close();
          both.log.close();
        });
  }

  /** For a repair whose new date no origin that answers has seen. */
  private void requireSilentServer(ShowStorage folder, OriginClient.Sightings look)
      throws IOException {
    String advice =
        "To repair an origin's copy, publish on its machine with --origin, or replace the copy with this one";
    if (look.silent().keySet().stream()
        .noneMatch(origin -> new FolderStorage(cluster.dataFolder(origin)).equals(folder))) {
      throw new IOException(
          "the show is whole in %s, but no origin serves that, so what they serve was neither checked nor mended. %s"
              .formatted(folder.name(), advice));
    }
    notes.accept("the origins that answer serve another folder, which was not checked. " + advice);
  }

  private static boolean isBeingChecked(String id, OriginClient.Sightings look) {
    return look.unfinished().stream()
        .anyMatch(it -> it.id().equals(id) && UnfinishedShow.BEING_CHECKED.equals(it.damage()));
  }

  /** Waits for origins that are still checking its files. */
  private OriginClient.Sightings lookPatiently(Copy copy) {
    long untilNs =
        System.nanoTime()
            + CHECK_A_SEGMENT.multipliedBy(copy.seconds()).plus(NODE_TIMEOUT).toNanos();
    while (true) {
      OriginClient.Sightings look = look(copy.id());
      if (!isBeingChecked(copy.id(), look) || System.nanoTime() > untilNs) {
        return look;
      }
      LockSupport.parkNanos(LOOK_PAUSE.toNanos());
    }
  }

  private static IOException stillPending(String why) {
    return new IOException(
        "the show is stored, but is not published: "
            + why.replaceFirst("\\. (Nothing was changed|The change may).*", "")
            + ". The change may still take effect, since an origin publishes the show once the log answers");
  }

  /** Asked anew each time, since a film may take a day. */
  private Optional<Clients> running() {
    List<Member> nodes =
        Stream.concat(cluster.origins().stream(), cluster.registrarGroups().getFirst().stream())
            .toList();
    return clients
        .filter(_ -> logFailure == null)
        .filter(
            both -> NodePoll.first(nodes, id -> isRunning(both.origins.client(), id)).isPresent());
  }

  private static boolean isRunning(OperatorClient client, String node) throws IOException {
    client.call(node, "GET", "/health", new byte[0]);
    return true;
  }

  private static Optional<Clients> connect(ClusterFile cluster) {
    try {
      OriginClient origins = new OriginClient(cluster, new OperatorClient(cluster, NODE_TIMEOUT));
      return Optional.of(new Clients(origins, new ControlClient(cluster)));
    } catch (BadInputException noCredential) {
      return Optional.empty();
    }
  }
}
