package com.lumendome.node.catalogue;

import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange.Ask;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.CatalogueChange.Found;
import com.lumendome.node.catalogue.CatalogueChange.Import;
import com.lumendome.node.catalogue.CatalogueChange.Offer;
import com.lumendome.node.catalogue.CatalogueChange.OldShow;
import com.lumendome.node.catalogue.CatalogueChange.Publish;
import com.lumendome.node.catalogue.CatalogueChange.Remnant;
import com.lumendome.node.catalogue.CatalogueChange.Unpublish;
import com.lumendome.node.control.ControlPart;
import com.lumendome.node.control.PartKind;
import com.lumendome.node.http.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every show that the cluster has published or unpublished. Nodes that apply the same changes in
 * the same order hold the same entries, since it reads no clock. Any thread may read it.
 */
public final class ShowCatalogue implements ControlPart {
  public static final PartKind<ShowCatalogue> KIND =
      new PartKind<>("catalogue", _ -> new ShowCatalogue());

  /** Serials from before the log were wall clocks in milliseconds, and are all below this. */
  private static final long OLD_SERIALS_END = 1L << 50;

  private final Map<String, ShowEntry> entries = new ConcurrentHashMap<>();

  /** One of its own, on which a command may try changes out. */
  public static ShowCatalogue of(List<ShowEntry> entries) {
    ShowCatalogue catalogue = new ShowCatalogue();
    entries.forEach(catalogue::put);
    return catalogue;
  }

  @Override
  public byte[] apply(long index, byte[] change) {
    return Json.write(apply(Json.read(change, CatalogueChange.class)));
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(all(), out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    List.of(Json.load(in, ShowEntry[].class)).forEach(this::put);
  }

  /** It takes no lock. */
  public ShowEntry listing(String id) {
    ShowEntry entry = entries.get(id);
    return entry == null ? ShowEntry.unknown(id) : entry;
  }

  /** In no order. It takes no lock. */
  public List<ShowEntry> unpublished() {
    return entries.values().stream().filter(ShowEntry::unpublished).toList();
  }

  /** The newest first. */
  public synchronized List<ShowEntry> all() {
    return entries.values().stream().sorted(ShowEntry.NEWEST_FIRST).toList();
  }

  /**
   * The show with this id, or else every version with this title, the newest first. They may be
   * unpublished. Text that is no title and looks like an id is one, though nobody knows it.
   */
  public synchronized List<ShowEntry> named(String idOrTitle) {
    String id = idOrTitle.toLowerCase(Locale.ROOT);
    if (entries.containsKey(id)) {
      return List.of(listing(id));
    }
    List<ShowEntry> versions = versions(idOrTitle);
    return versions.isEmpty() && id.matches("[0-9a-f]{64}") ? List.of(listing(id)) : versions;
  }

  /**
   * What a sale of this id or title is for. Of a film in both codecs, that is the one that all can
   * play.
   */
  public synchronized Optional<ShowEntry> onSale(String idOrTitle) {
    return named(idOrTitle).stream()
        .filter(ShowEntry::sellable)
        .findFirst()
        .map(
            newest ->
                newest.isIn(VideoCodec.H264)
                    ? newest
                    : sameFilm(newest, VideoCodec.H264, versions(newest.title())).orElse(newest));
  }

  /** The copy as it is to be proposed. See {@link #filmToKeep}. */
  public synchronized Copy keepingItsTwin(Copy copy) {
    if (!entries.containsKey(copy.id())) {
      return copy;
    }
    FilmCoding film = filmToKeep(copy.id(), copy.film(), versions(copy.title()));
    return new Copy(
        copy.id(),
        copy.title(),
        copy.seconds(),
        copy.byteScale(),
        copy.date(),
        copy.folder(),
        film);
  }

  /**
   * The film of a show of which a new copy states this one. A copy may have lost its film, or have
   * the same bytes from a retagged file or other options, and neither may part it from its twin.
   */
  public static @Nullable FilmCoding filmToKeep(
      String id, @Nullable FilmCoding stated, List<ShowEntry> versions) {
    return versions.stream()
        .filter(known -> known.id().equals(id))
        .filter(known -> stated == null || !inOtherCodecs(known, versions).isEmpty())
        .findFirst()
        .map(ShowEntry::film)
        .orElse(stated);
  }

  /** Whether a new show of this film would leave without H.264 a title that is sold in it. */
  public static boolean wouldDisplaceH264(FilmCoding film, List<ShowEntry> newestFirst) {
    List<ShowEntry> sellable = newestFirst.stream().filter(ShowEntry::sellable).toList();
    return !sellable.isEmpty()
        && !isOnlyInAv1(sellable.getFirst().film(), sellable)
        && isOnlyInAv1(film, sellable);
  }

  /** Whether an origin's offer would, by becoming the newest version on sale. */
  public synchronized boolean wouldDisplaceH264(Offer offer) {
    ShowEntry taken = asTaken(offer);
    List<ShowEntry> versions = versions(taken.title());
    FilmCoding film = taken.film();
    return film != null
        && taken.sellable()
        && versions.stream()
            .noneMatch(it -> it.sellable() && it.published().isAfter(taken.published()))
        && wouldDisplaceH264(film, versions);
  }

  /** Whether an origin's offer would put a film on sale that is not sold in H.264. */
  public synchronized boolean wouldSellOnlyInAv1(Offer offer) {
    ShowEntry taken = asTaken(offer);
    return taken.sellable()
        && isOnlyInAv1(
            taken.film(), versions(taken.title()).stream().filter(ShowEntry::sellable).toList());
  }

  private ShowEntry asTaken(Offer offer) {
    return take(new Offer(keepingItsTwin(offer.copy()), offer.follows()));
  }

  private static boolean isOnlyInAv1(@Nullable FilmCoding film, List<ShowEntry> sellable) {
    return film != null
        && film.codec() == VideoCodec.AV1
        && sellable.stream()
            .map(ShowEntry::film)
            .noneMatch(new FilmCoding(film.source(), VideoCodec.H264)::equals);
  }

  /** The AV1 show that a ticket for this one also admits to. */
  public synchronized Optional<ShowEntry> twinOf(ShowEntry show) {
    return sameFilm(show, VideoCodec.AV1, versions(show.title()))
        .filter(twin -> !twin.id().equals(show.id()));
  }

  /** The ids of the same film among its title's versions. */
  public static List<String> inOtherCodecs(ShowEntry show, List<ShowEntry> versions) {
    return Stream.of(VideoCodec.values())
        .flatMap(codec -> sameFilm(show, codec, versions).stream())
        .map(ShowEntry::id)
        .filter(id -> !id.equals(show.id()))
        .toList();
  }

  private static Optional<ShowEntry> sameFilm(
      ShowEntry show, VideoCodec codec, List<ShowEntry> versions) {
    return encodingsOf(show, codec, versions).filter(ShowEntry::sellable).findFirst();
  }

  /** The versions that were encoded from the same film, unpublished or not. */
  public static Stream<ShowEntry> encodingsOf(
      ShowEntry show, VideoCodec codec, List<ShowEntry> versions) {
    return Optional.ofNullable(show.film()).stream()
        .map(film -> new FilmCoding(film.source(), codec))
        .flatMap(wanted -> versions.stream().filter(it -> wanted.equals(it.film())));
  }

  /** The latest date of any version of the title. */
  public synchronized Instant newestDate(String title) {
    return versions(title).stream().map(ShowEntry::published).findFirst().orElse(Instant.EPOCH);
  }

  /** Returns the entries that a command's change concerns, as they are after it. */
  public synchronized List<ShowEntry> apply(CatalogueChange change) {
    return switch (change) {
      case Ask ask -> named(ask.show());
      case Publish publish -> List.of(put(publish(publish)));
      case Found found -> {
        found.offers().forEach(offer -> put(take(offer)));
        yield List.of();
      }
      case Unpublish unpublish -> unpublish(unpublish);
      case Import old -> {
        old.shows().forEach(show -> put(merge(show)));
        yield List.of();
      }
    };
  }

  private List<ShowEntry> versions(String title) {
    return entries.values().stream()
        .filter(entry -> !title.isEmpty() && entry.title().equals(title))
        .sorted(ShowEntry.NEWEST_FIRST)
        .toList();
  }

  private ShowEntry put(ShowEntry entry) {
    entries.put(entry.id(), entry);
    return entry;
  }

  /** If an origin has found the copy first, the publish took effect then, and not again. */
  private ShowEntry publish(Publish publish) {
    Copy copy = publish.copy();
    ShowEntry entry = listing(copy.id());
    boolean fenced =
        publish.inBucket()
            && entries.containsKey(copy.id())
            && !copy.folder().equals(entry.folder());
    if (fenced
        || entry.withdrawn().contains(copy.date())
        || (entry.sellable() && entry.copies().contains(copy.date()))) {
      return entry;
    }
    Instant newest = later(copy.date(), newestDate(copy.title()).plusNanos(1));
    return sell(entry, copy, newest, nextSerial(entry), copy.folder());
  }

  /**
   * An unpublished show returns only if the copy surely came later. One with an earlier date may be
   * a backup from before the catalogue knew the show.
   */
  private ShowEntry take(Offer offer) {
    Copy copy = offer.copy();
    ShowEntry entry = listing(copy.id());
    if (entry.knows(copy.date())) {
      return entry;
    }
    Instant published = later(entry.published(), copy.date());
    if (!entry.unpublished()) {
      String folder = entries.containsKey(copy.id()) ? entry.folder() : copy.folder();
      return sell(entry, copy, published, entry.serial(), folder);
    }
    Instant unpublishedThen =
        Instant.ofEpochMilli(entry.serial() < OLD_SERIALS_END ? entry.serial() : 0);
    if (offer.follows() == entry.serial()
        && copy.date().isAfter(later(entry.published(), unpublishedThen))) {
      return sell(entry, copy, published, nextSerial(entry), copy.folder());
    }
    return new ShowEntry(
        entry.id(),
        copy.title(),
        copy.seconds(),
        copy.byteScale(),
        entry.published(),
        entry.serial(),
        true,
        entry.folder(),
        union(entry.copies(), List.of(copy.date())),
        entry.withdrawn(),
        entry.withdrawnStamps(),
        copy.film());
  }

  private static ShowEntry sell(
      ShowEntry entry, Copy copy, Instant published, long serial, String folder) {
    return new ShowEntry(
        entry.id(),
        copy.title(),
        copy.seconds(),
        copy.byteScale(),
        published,
        serial,
        false,
        folder,
        union(entry.copies(), List.of(copy.date())),
        entry.withdrawn(),
        entry.withdrawnStamps(),
        copy.film());
  }

  private List<ShowEntry> unpublish(Unpublish unpublish) {
    List<Remnant> all = new ArrayList<>(unpublish.remnants());
    named(unpublish.show()).forEach(e -> all.add(new Remnant(e.id(), e.title(), List.of())));
    return all.stream().map(Remnant::id).distinct().map(id -> put(withdraw(id, all))).toList();
  }

  private ShowEntry withdraw(String id, List<Remnant> remnants) {
    ShowEntry entry = listing(id);
    String title = entry.title();
    List<Instant> withdrawn = union(entry.withdrawn(), entry.copies());
    for (Remnant remnant : remnants) {
      if (remnant.id().equals(id)) {
        title = title.isEmpty() ? remnant.title() : title;
        withdrawn = union(withdrawn, remnant.dates());
      }
    }
    long serial = nextSerial(entry);
    return new ShowEntry(
        id,
        title,
        entry.seconds(),
        entry.byteScale(),
        withdrawn.stream().reduce(entry.published(), ShowCatalogue::later),
        serial,
        true,
        ShowEntry.folderAfter(id, serial),
        List.of(),
        withdrawn,
        entry.withdrawnStamps(),
        entry.film());
  }

  /** The higher serial wins, as it did then, and so any that the log has given. */
  private ShowEntry merge(OldShow old) {
    ShowEntry entry = listing(old.id());
    long serial = old.listing().serial();
    boolean wins =
        serial > entry.serial() || (serial == entry.serial() && old.listing().unpublished());
    boolean unpublished = wins ? old.listing().unpublished() : entry.unpublished();
    return new ShowEntry(
        entry.id(),
        entry.title().isEmpty() ? old.listing().title() : entry.title(),
        entry.seconds(),
        entry.byteScale(),
        entry.serial() > OLD_SERIALS_END ? entry.published() : later(entry.published(), old.date()),
        Math.max(serial, entry.serial()),
        unpublished,
        wins ? ShowEntry.folderAfter(entry.id(), unpublished ? serial : 0) : entry.folder(),
        entry.copies(),
        entry.withdrawn(),
        union(entry.withdrawnStamps(), old.stamps()),
        entry.film());
  }

  /** A bucket may be older than this log, and so have a prefix that is ahead of the serial. */
  private static long nextSerial(ShowEntry entry) {
    long used = Math.max(entry.serial(), ShowEntry.serialIn(entry.folder()));
    return Math.max(used, OLD_SERIALS_END) + 1;
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  private static <T extends Comparable<T>> List<T> union(List<T> some, List<T> more) {
    return Stream.concat(some.stream(), more.stream())
        .distinct()
        .sorted(Comparator.naturalOrder())
        .toList();
  }
}
