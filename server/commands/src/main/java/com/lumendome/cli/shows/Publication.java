package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.control.ControlClient;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.ops.NodePoll;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.origin.FilmNotes;
import com.lumendome.origin.FolderStorage;
import com.lumendome.origin.FolderStorage.Show;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.OriginServer.Sighting;
import com.lumendome.origin.ShowStorage;
import com.lumendome.origin.StoredVersions;
import com.lumendome.origin.UnfinishedShow;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.origin.VersionOrder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A publish's dealings with the catalogue. Before the cluster runs, or without the operator's
 * credential, it goes by the storage alone, and leaves the commit to an origin.
 */
final class Publication implements VersionOrder, AutoCloseable {
  /** Publishing needs no origin, so a silent one must not hold it up for long. */
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(4);

  /** How long an origin may take to look at one segment's files, as on a network share. */
  private static final Duration CHECK_A_SEGMENT = Duration.ofMillis(20);

  private static final Duration LOOK_PAUSE = Duration.ofMillis(500);

  private record Clients(OriginClient origins, ControlClient log) {}

  private final ClusterFile cluster;
  private final Consumer<String> notes;
  private final Optional<Clients> clients;

  /** Set once a running cluster's log has not answered, which is not waited for again. */
  private @Nullable String logFailure;

  private boolean av1Only;

  Publication(ClusterFile cluster, Consumer<String> notes) {
    this.cluster = cluster;
    this.notes = notes;
    clients = connect(cluster);
  }

  /** The prefix that a bucket must take this show under. */
  String folderIn(ShowStorage bucket, String id) throws IOException {
    Optional<List<ShowEntry>> known = running().flatMap(up -> ask(up, id));
    return known.isPresent()
        ? known.get().getFirst().folder()
        : ShowEntry.folderAfter(id, new UnpublishMarks(bucket).latest(id));
  }

  /** Origins that answer have given the catalogue every version that they store. */
  @Override
  public Instant nextDate(ShowStorage storage, Manifest show) throws IOException {
    Optional<Clients> up = running();
    boolean looked = haveOriginsLook(up, show.title());
    Optional<List<ShowEntry>> versions = up.flatMap(it -> ask(it, show.title()));
    List<Instant> dates = new ArrayList<>();
    versions.orElse(List.of()).forEach(version -> dates.add(version.published()));
    if (!looked || versions.isEmpty()) {
      dates.add(VersionOrder.newestStored(storage, show));
    }
    return VersionOrder.after(dates.stream());
  }

  @Override
  public FilmNotes filmOf(ShowStorage storage, Manifest show, FilmCoding made) throws IOException {
    FilmVersions versions = versions(storage, show.title());
    FilmCoding film = versions.filmToState(show.id().toString(), made);
    if (!av1Only) {
      // Asked again, since the encode can take hours.
      versions.requireH264Stays(film);
    }
    return new FilmNotes(film, made, av1Only);
  }

  /** Lets the show lock out the devices that have only H.264. */
  void allowAv1Only() {
    av1Only = true;
  }

  /** A bucket is not searched if an origin has just done so. */
  FilmVersions versions(ShowStorage storage, String title) throws IOException {
    Optional<Clients> up = running();
    boolean looked = haveOriginsLook(up, title);
    Optional<List<ShowEntry>> known = up.flatMap(it -> ask(it, title));
    return new FilmVersions(
        storage,
        (looked && known.isPresent() && storage.isBucket())
            ? known.get()
            : StoredVersions.beside(known.orElse(List.of()), storage, title),
        known.isPresent());
  }

  /** False only if origins answer, and each of those has the show. */
  boolean mayBeLost(String id) {
    List<Sighting> seen = running().map(up -> up.origins.look(id).seen()).orElse(List.of());
    return seen.isEmpty() || !seen.stream().allMatch(Sighting::holds);
  }

  private static boolean haveOriginsLook(Optional<Clients> up, String title) {
    return up.filter(it -> !it.origins.look(title).seen().isEmpty()).isPresent();
  }

  /** The one copy of this id or title that an origin keeps off sale. */
  Copy heldBack(String idOrTitle) throws IOException {
    Clients up = running().orElseThrow(() -> new IOException("no node answers the operator"));
    OriginClient.Sightings look = up.origins.look(idOrTitle);
    List<Copy> held = new ArrayList<>();
    for (ShowEntry show : new CatalogueClient(up.log).named(idOrTitle)) {
      for (UnfinishedShow copy : look.unfinished()) {
        String folder = copy.folder();
        Instant date = copy.date();
        if (copy.id().equals(show.id())
            && Boolean.TRUE.equals(copy.heldBack())
            && folder != null
            && date != null) {
          held.add(
              new Copy(
                  show.id(),
                  show.title(),
                  show.seconds(),
                  show.byteScale(),
                  date,
                  folder,
                  show.film()));
        }
      }
    }
    if (held.isEmpty() && !look.silent().isEmpty()) {
      throw new IOException(
          "no such copy was found, but " + String.join("; ", look.silent().values()));
    }
    if (held.stream().map(Copy::id).distinct().count() != 1) {
      throw new BadInputException(
          "--keep needs the id of one show that is kept off sale; see 'lumen shows'");
    }
    return held.getFirst();
  }

  /** Puts a stored copy on sale, or says why it is not on sale yet. */
  void commit(ShowStorage storage, Copy copy) throws IOException {
    Optional<Clients> up = running();
    if (up.isEmpty()) {
      leaveToOrigins(storage);
      if (logFailure != null) {
        throw stillPending(logFailure);
      }
      notes.accept(
          "the show is stored, and not on sale yet, since %s. An origin publishes it on finding it"
              .formatted(
                  clients.isEmpty()
                      ? "this machine has no operator's credential"
                      : "no node answers"));
      return;
    }
    OriginClient origins = up.get().origins;
    if (!storage.isBucket() && !mayCommit(up.get(), storage, copy)) {
      return;
    }
    CatalogueClient.Done done;
    try {
      done =
          new CatalogueClient(up.get().log)
              .commit(new CatalogueChange.Publish(copy, storage.isBucket()));
    } catch (LogUnavailableException e) {
      leaveToOrigins(storage);
      throw stillPending(String.valueOf(e.getMessage()));
    }
    ShowEntry show = done.entries().getFirst();
    if (!show.sellable() || !show.copies().contains(copy.date())) {
      throw new IOException("the show was unpublished meanwhile; publish it again if you want it");
    }
    AccessClient nodes = new AccessClient(cluster, origins.client());
    if (!show.withdrawn().isEmpty() || !show.withdrawnStamps().isEmpty()) {
      // Until they have the change, sites refuse its earlier tickets.
      nodes
          .confirm(done.index(), List.of())
          .inDoubt()
          .forEach(why -> notes.accept("not yet known to " + why));
    }
    List<Show> versions =
        ask(up.get(), copy.title()).orElse(List.of()).stream()
            .filter(ShowEntry::sellable)
            .map(Show::of)
            .toList();
    if (versions.size() > 1) {
      SoldVersion.among(versions, nodes.survey()).forEach(sold -> notes.accept(sold.notice()));
    }
  }

  @Override
  public void close() {
    clients.ifPresent(
        both -> {
          both.origins.client().close();
          both.log.close();
        });
  }

  /** A commit of a folder's copy that no origin holds would stop the sales of its title. */
  private boolean mayCommit(Clients up, ShowStorage storage, Copy copy) throws IOException {
    OriginClient.Sightings look = lookPatiently(up.origins, copy);
    List<ShowEntry> versions =
        ask(up, copy.title()).orElseThrow(() -> stillPending(String.valueOf(logFailure)));
    if (isHeld(look)) {
      requireTwinOnSale(copy, versions);
    }
    boolean isUnseenRepair =
        versions.stream()
            .anyMatch(it -> it.id().equals(copy.id()) && it.sellable() && !it.knows(copy.date()));
    if (isUnseenRepair && !isBeingChecked(copy.id(), look)) {
      requireSilentServer(storage, look);
    }
    if (isHeld(look)) {
      return true;
    }
    notes.accept(
        "the show is written, and not on sale yet, since no origin lists it. Copy it to an origin's folder, or see 'lumen status'");
    // A silent origin publishes a new show on its return, but holds back one that was unpublished.
    boolean returns = versions.stream().anyMatch(it -> it.id().equals(copy.id()));
    return returns && !look.silent().isEmpty() && versions.stream().noneMatch(ShowEntry::sellable);
  }

  /** The earlier checks count a twin that is stored, which may be only half copied. */
  private void requireTwinOnSale(Copy copy, List<ShowEntry> versions) throws IOException {
    FilmCoding film = copy.film();
    if (!av1Only && film != null && ShowCatalogue.wouldDisplaceH264(film, versions)) {
      throw new IOException(
          "the AV1 show is stored, and waits for its twin in H.264, which no origin has whole."
              + " Finish copying that, publish the film without --codec, or give --av1-only");
    }
  }

  /** An origin that serves the folder, and answers, has told the catalogue the copy's new date. */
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

  private static boolean isHeld(OriginClient.Sightings look) {
    return look.seen().stream().anyMatch(Sighting::holds);
  }

  /** Waits for origins that are still checking its files. */
  private static OriginClient.Sightings lookPatiently(OriginClient origins, Copy copy) {
    long untilNs =
        System.nanoTime()
            + CHECK_A_SEGMENT.multipliedBy(copy.seconds()).plus(NODE_TIMEOUT).toNanos();
    while (true) {
      OriginClient.Sightings look = origins.look(copy.id());

      if (isHeld(look) || !isBeingChecked(copy.id(), look) || System.nanoTime() > untilNs) {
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

  private static void leaveToOrigins(ShowStorage storage) throws IOException {
    if (storage.isBucket()) {
      new UnpublishMarks(storage).announce();
    }
  }

  private Optional<List<ShowEntry>> ask(Clients up, String idOrTitle) {
    try {
      return Optional.of(new CatalogueClient(up.log).named(idOrTitle));
    } catch (LogUnavailableException e) {
      logFailure = String.valueOf(e.getMessage());
      return Optional.empty();
    }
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
