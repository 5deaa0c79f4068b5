package com.lumendome.state.catalogue;

import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.DenialHolder;
import com.lumendome.control.Format;
import com.lumendome.control.PartKind;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueChange.Correct;
import com.lumendome.state.catalogue.CatalogueChange.Found;
import com.lumendome.state.catalogue.CatalogueChange.Import;
import com.lumendome.state.catalogue.CatalogueChange.LostUnpublish;
import com.lumendome.state.catalogue.CatalogueChange.Offer;
import com.lumendome.state.catalogue.CatalogueChange.OldShow;
import com.lumendome.state.catalogue.CatalogueChange.Publish;
import com.lumendome.state.catalogue.CatalogueChange.Remnant;
import com.lumendome.state.catalogue.CatalogueChange.Requested;
import com.lumendome.state.catalogue.CatalogueChange.Sell;
import com.lumendome.state.catalogue.CatalogueChange.Unpublish;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Every show that the cluster has published or unpublished. Nodes that apply the same changes in
 * the same order hold the same entries, since it reads no clock. Any thread may read it.
 */
public final class ShowCatalogue implements ControlPart, DenialHolder {
  public static final PartKind<ShowCatalogue> KIND =
      new PartKind<>("catalogue", ShowCatalogue::new);

  /** Serials from before the log were wall clocks in milliseconds, and are all below this. */
  private static final long OLD_SERIALS_END = 1L << 50;

  private final Map<String, ShowEntry> entries = new ConcurrentHashMap<>();

  /** Each title's versions, the newest first. Guarded by this. */
  private final Map<String, List<ShowEntry>> byTitle = new HashMap<>();

  private final ControlView state;

  ShowCatalogue(ControlView state) {
    this.state = state;
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    CatalogueChange change = Json.read(bytes, CatalogueChange.class);
    if (change instanceof Sell || change instanceof Requested || change instanceof LostUnpublish) {
      state.require(Format.OF_0_7, "publishing");
    }
    if (change instanceof Correct) {
      state.require(Format.OF_0_8, "a correction");
    }
    return Json.write(apply(change));
  }

  @Override
  public synchronized void convert(Format to, long index) {
    if (to == Format.OF_0_8) {
      all().stream().map(new Lineage(this)::withPossibleSources).forEach(this::put);
    }
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(all(), out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    List.of(Json.load(in, ShowEntry[].class)).forEach(this::put);
  }

  @Override
  public List<Lost> missingFrom(ControlView log, long sharedUpTo) {
    ShowCatalogue present = log.part(KIND);
    List<Lost> lost = new ArrayList<>();
    for (ShowEntry own : all()) {
      Remnant down = new Remnant(own.id(), own.title(), own.withdrawn());
      ShowEntry theirs = present.listing(own.id());
      String show = "'%s' (%s)".formatted(Excerpt.of(own.title()), own.id());
      // One that a restored log took by its id alone names no copy that could be missed here.
      boolean sawNoCopy = own.withdrawn().isEmpty() && own.serial() >= theirs.serial();
      if (own.unpublished() && (present.isLost(down) || (sawNoCopy && theirs.sellable()))) {
        if (!present.wasPublishedSince(down)) {
          lost.add(new Repeat(Json.write(new LostUnpublish(down, own.serial()))));
        } else if (theirs.sellable()) {
          lost.add(
              new Ask(
                  "the unpublishing of %s was lost, and the show has been published again since. To take it down, run 'lumen unpublish FILE %s'"
                      .formatted(show, own.id())));
        }
      } else if (own.sellable()
          && (!theirs.sellable()
              || (own.serial() > theirs.serial() && !own.folder().equals(theirs.folder())))
          && !own.copies().stream().allMatch(theirs.withdrawn()::contains)) {
        lost.add(
            new Ask(
                "the publish of %s was lost. Repeat it with 'lumen publish FILE %s --keep'"
                    .formatted(show, own.id())));
      }
    }
    return lost;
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
   * The version of the show with this id, or the newest with this title. It may be unpublished, and
   * a title's is then the last that was on sale. Empty if there has never been one.
   */
  public synchronized Optional<Version> version(String idOrTitle) {
    return Version.newest(named(idOrTitle))
        .filter(ShowEntry::isKnown)
        .map(show -> Version.of(show, versions(show.title())));
  }

  /** What a sale of this id or title is for. */
  public synchronized Optional<ShowEntry> onSale(String idOrTitle) {
    return named(idOrTitle).stream().anyMatch(ShowEntry::sellable)
        ? version(idOrTitle).map(Version::show)
        : Optional.empty();
  }

  /** Whether a new show of this film would leave without H.264 a title that is sold in it. */
  public static boolean wouldDisplaceH264(FilmCoding film, List<ShowEntry> newestFirst) {
    return film.codec() == VideoCodec.AV1
        && !isSoldInH264(film, newestFirst)
        && isSoldToAll(newestFirst);
  }

  public static boolean isSoldInH264(FilmCoding film, List<ShowEntry> versions) {
    return versions.stream()
        .anyMatch(it -> it.sellable() && it.isIn(VideoCodec.H264) && it.isOf(film));
  }

  private static boolean isSoldToAll(List<ShowEntry> newestFirst) {
    return newestFirst.stream()
        .filter(ShowEntry::sellable)
        .findFirst()
        .filter(newest -> !lacksH264(newest, newestFirst))
        .isPresent();
  }

  private static boolean lacksH264(ShowEntry show, List<ShowEntry> versions) {
    return show.isIn(VideoCodec.AV1) && sameFilm(show, VideoCodec.H264, versions).isEmpty();
  }

  /** Whether a request would be skipped now, since it breaks its {@link Av1Rule}. */
  public synchronized boolean waitsForH264(Offer offer) {
    return locksOut(withEveryFilm(take(offer), offer.copy()), offer.copy());
  }

  /**
   * Whether a correction's request would be skipped now: it breaks its {@link Premise}, or would
   * bring back a show with earlier notes, which only a {@link Correct} can replace.
   */
  public synchronized boolean isOutdated(Offer offer) {
    Premise premise = offer.premise();
    Copy copy = offer.copy();
    return premise != null
        && state.has(Format.OF_0_8)
        && (breach(premise, copy).isPresent()
            || (takesOver(copy) && listing(copy.id()).sellable()));
  }

  /** A correction that is on sale already undoes nothing. */
  private Optional<String> breach(Premise premise, Copy copy) {
    return isOnSale(copy) ? Optional.empty() : premise.breach(state);
  }

  private boolean isOnSale(Copy copy) {
    return sells(copy.title(), withEveryFilm(listing(copy.id()), copy));
  }

  /** Whether the title sells this show, or another encoding of its film. */
  boolean sells(String title, ShowEntry show) {
    return onSale(title).filter(show::isOfSameFilm).isPresent();
  }

  /** Whether this copy's commit, which gives {@code next}, would break its {@link Av1Rule}. */
  private boolean locksOut(ShowEntry next, Copy copy) {
    List<ShowEntry> versions = versions(next.title());
    Av1Rule rule = Objects.requireNonNullElse(copy.withoutTwin(), Av1Rule.IF_IT_DISPLACES_NONE);
    if (rule == Av1Rule.ALWAYS || !next.sellable() || !lacksH264(next, versions)) {
      return false;
    }
    boolean newest =
        versions.stream()
            .noneMatch(it -> it.sellable() && it.published().isAfter(next.published()));
    return (newest && isSoldToAll(versions))
        || (rule == Av1Rule.NEVER && !listing(next.id()).sellable());
  }

  /** The AV1 show that a ticket for this one also admits to. */
  public synchronized Optional<ShowEntry> twinOf(ShowEntry show) {
    return Version.of(show, versions(show.title())).twin().filter(it -> !it.equals(show));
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
    List<String> sources = show.sources();
    return versions.stream()
        .filter(it -> it.isIn(codec) && !Collections.disjoint(sources, it.sources()));
  }

  /** Returns the entries that a command's change concerns, as they are after it. */
  private synchronized List<ShowEntry> apply(CatalogueChange change) {
    return switch (change) {
      case CatalogueChange.Ask ask -> named(ask.show());
      case Sell sell -> List.of(admit(sell(sell), sell.copy()));
      case Correct correct -> correct(correct);
      case Requested requested -> {
        for (Offer offer : requested.offers()) {
          if (!waitsForH264(offer) && !isOutdated(offer)) {
            admit(withEveryFilm(take(offer), offer.copy()), offer.copy());
          }
        }
        yield List.of();
      }
      case Publish publish -> List.of(put(publish(publish.copy(), publish.inBucket())));
      case Found found -> {
        found.offers().forEach(offer -> put(take(offer)));
        yield List.of();
      }
      case Unpublish unpublish -> unpublish(unpublish);
      case LostUnpublish(Remnant show, long serial) -> {
        if (isLost(show) && !wasPublishedSince(show)) {
          put(withdraw(show.id(), List.of(show), serial));
        }
        yield List.of();
      }
      case Import old -> {
        old.shows().forEach(show -> put(merge(show)));
        yield List.of();
      }
    };
  }

  /** Gives a show that a copy puts on sale its place in its title, and its film's notes. */
  private ShowEntry admit(ShowEntry next, Copy copy) {
    if (!state.has(Format.OF_0_8) || !next.sellable() || next.equals(listing(next.id()))) {
      return put(next);
    }
    ShowEntry show = copy.recipe() == null ? next : next.madeBy(List.of(copy.recipe()));
    versions(show.title()).stream()
        .filter(it -> it.sellable() && it.isOfSameFilm(show))
        .findFirst()
        .ifPresent(earlier -> notes().fill(show.id(), notes().of(earlier.id()).shared()));
    Lineage lineage = new Lineage(this);
    if (takesOver(copy)) {
      put(inFront(show));
    } else {
      lineage.placed(show, lineage.ahead(show)).forEach(this::put);
    }
    return listing(show.id());
  }

  /**
   * Whether it corrects what its title sells. It then becomes the newest, whatever its place was.
   */
  private boolean takesOver(Copy copy) {
    CorrectionRecipe recipe = copy.recipe();
    return recipe != null && sells(copy.title(), listing(recipe.from())) && !isOnSale(copy);
  }

  private List<ShowEntry> correct(Correct correct) {
    List<Copy> twins = correct.copies().subList(1, correct.copies().size());
    // Other corrections may have given the same twin, whose film and notes it then has.
    Copy first =
        correct
            .copies()
            .getFirst()
            .alsoOf(twins.stream().flatMap(it -> listing(it.id()).sources().stream()).toList());
    Optional<String> breach = breach(correct.premise(), first);
    if (breach.isPresent()) {
      throw new BadInputException(
          "the correction was not put on sale, since meanwhile " + breach.get());
    }
    if (correct.copies().stream().anyMatch(it -> isFenced(it, correct.inBucket()))) {
      throw new BadInputException("the correction was unpublished meanwhile");
    }
    if (wouldDropNotes(first, correct.notes())) {
      throw new BadInputException(
          "'%s' is on sale already, with other notes than its source has. Unpublish %s first to take the source's, or change them with 'lumen about'"
              .formatted(Excerpt.of(first.title()), first.id()));
    }
    boolean takesOver = takesOver(first);
    ShowEntry sold = admit(sell(new Sell(first, correct.inBucket())), first);
    if (takesOver) {
      // It may have been on sale before, with notes that are older than its source's.
      notes().share(sold.id(), correct.notes().shared());
    }
    notes().fill(sold.id(), correct.notes());
    for (Copy twin : twins) {
      admit(withEveryFilm(publish(twin, correct.inBucket()), twin), twin);
    }
    return correct.copies().stream().map(it -> listing(it.id())).toList();
  }

  /** A retitling may lead back to a show that it did not make, and either side may be edited. */
  private boolean wouldDropNotes(Copy copy, About carried) {
    CorrectionRecipe recipe = copy.recipe();
    ShowEntry before = listing(copy.id());
    About own = notes().of(copy.id()).shared();
    return recipe != null
        && before.sellable()
        && !listing(recipe.from()).title().equals(copy.title())
        && !before.recipes().contains(recipe)
        && !carried.shared().over(own).equals(own.over(carried.shared()));
  }

  private ShowNotes notes() {
    return state.part(ShowNotes.KIND);
  }

  synchronized List<ShowEntry> versions(String title) {
    return byTitle.getOrDefault(title, List.of());
  }

  /** An entry's title changes only from none, or from a remnant's. */
  private synchronized ShowEntry put(ShowEntry entry) {
    String before = listing(entry.id()).title();
    entries.put(entry.id(), entry);
    byTitle.computeIfPresent(
        before, (_, all) -> all.stream().filter(it -> !it.id().equals(entry.id())).toList());
    if (!entry.title().isEmpty()) {
      byTitle.put(
          entry.title(),
          Stream.concat(Stream.of(entry), versions(entry.title()).stream())
              .sorted(ShowEntry.NEWEST_FIRST)
              .toList());
    }
    return entry;
  }

  /**
   * A copy may have lost its film, or be of a retagged file, and neither may part a show from its
   * twin. Twins state one film.
   */
  private ShowEntry withEveryFilm(ShowEntry next, Copy copy) {
    ShowEntry before = listing(next.id());
    FilmCoding film = copy.film() == null ? before.film() : copy.film();
    if (film == null) {
      return next;
    }
    ShowEntry own =
        next.ofFilms(
            film.codec(),
            Stream.of(before.sources(), List.of(film.source()), copy.otherSources())
                .flatMap(List::stream)
                .toList());
    Stream<String> ofTwin =
        own.isIn(VideoCodec.AV1)
            ? sameFilm(own, VideoCodec.H264, versions(own.title())).stream()
                .map(it -> it.sources().getFirst())
            : Stream.empty();
    return own.ofFilms(film.codec(), Stream.concat(ofTwin, own.sources().stream()).toList());
  }

  private ShowEntry sell(Sell sell) {
    ShowEntry before = listing(sell.copy().id());
    ShowEntry next = withEveryFilm(publish(sell.copy(), sell.inBucket()), sell.copy());
    if (!next.equals(before) && locksOut(next, sell.copy())) {
      throw new BadInputException(
          "the AV1 show is stored, and waits for its twin in H.264, which is not on sale. Publish the film without --codec, or give --av1-only");
    }
    return next;
  }

  /** If an origin has taken the copy's request, the publish took effect then, and not again. */
  private ShowEntry publish(Copy copy, boolean inBucket) {
    ShowEntry entry = listing(copy.id());
    if (isFenced(copy, inBucket) || (entry.sellable() && entry.copies().contains(copy.date()))) {
      return entry;
    }
    Instant last =
        versions(copy.title()).stream().map(ShowEntry::published).findFirst().orElse(Instant.EPOCH);
    return sold(
        entry, copy, later(copy.date(), last.plusNanos(1)), nextSerial(entry), copy.folder());
  }

  /** Whether an unpublishing may delete it. */
  private boolean isFenced(Copy copy, boolean inBucket) {
    ShowEntry entry = listing(copy.id());
    return entry.withdrawn().contains(copy.date())
        || (inBucket && entries.containsKey(copy.id()) && !copy.folder().equals(entry.folder()));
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
      return sold(entry, copy, published, entry.serial(), folder);
    }
    Instant unpublishedThen =
        Instant.ofEpochMilli(entry.serial() < OLD_SERIALS_END ? entry.serial() : 0);
    if (offer.follows() == entry.serial()
        && copy.date().isAfter(later(entry.published(), unpublishedThen))) {
      return sold(entry, copy, published, nextSerial(entry), copy.folder());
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
        copy.film(),
        entry.otherSources(),
        entry.recipes());
  }

  private static ShowEntry sold(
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
        copy.film(),
        entry.otherSources(),
        entry.recipes());
  }

  private List<ShowEntry> unpublish(Unpublish unpublish) {
    List<Remnant> all = new ArrayList<>(unpublish.remnants());
    named(unpublish.show()).forEach(e -> all.add(new Remnant(e.id(), e.title(), List.of())));
    if (state.has(Format.OF_0_7)) {
      StrandedShowings.refuse(
          state,
          unpublish.show(),
          all.stream().map(it -> listing(it.id())).toList(),
          Objects.requireNonNullElse(unpublish.now(), Instant.EPOCH));
    }
    List<String> ids = all.stream().map(Remnant::id).distinct().toList();
    List<ShowEntry> sold =
        ids.stream().flatMap(id -> onSale(listing(id).title()).stream()).distinct().toList();
    ids.forEach(id -> put(withdraw(id, all, 0)));
    if (state.has(Format.OF_0_8)) {
      ids.stream().map(this::listing).forEach(this::moveTwinsBack);
      // Reports on a title that has ended are of the version that it sold last.
      sold.stream()
          .filter(it -> onSale(it.title()).isEmpty())
          .forEach(it -> put(inFront(listing(it.id()))));
    }
    return ids.stream().map(this::listing).toList();
  }

  /** A twin has the place of its newest show in H.264, which may now be an earlier one. */
  private void moveTwinsBack(ShowEntry gone) {
    List<ShowEntry> versions = versions(gone.title());
    if (gone.isIn(VideoCodec.H264)) {
      for (ShowEntry twin :
          encodingsOf(gone, VideoCodec.AV1, versions).filter(ShowEntry::sellable).toList()) {
        sameFilm(twin, VideoCodec.H264, versions)
            .ifPresent(left -> put(twin.publishedAt(left.published())));
      }
    }
  }

  private ShowEntry inFront(ShowEntry show) {
    ShowEntry newest = versions(show.title()).getFirst();
    return ShowEntry.NEWEST_FIRST.compare(show, newest) <= 0
        ? show
        : show.publishedAt(newest.published().plusNanos(1));
  }

  private boolean isLost(Remnant unpublishing) {
    ShowEntry entry = listing(unpublishing.id());
    return entry.serial() == 0 || !entry.withdrawn().containsAll(unpublishing.dates());
  }

  private boolean wasPublishedSince(Remnant unpublishing) {
    ShowEntry entry = listing(unpublishing.id());
    return !unpublishing.dates().containsAll(entry.copies());
  }

  private ShowEntry withdraw(String id, List<Remnant> remnants, long leastSerial) {
    ShowEntry entry = listing(id);
    String title = entry.title();
    List<Instant> withdrawn = union(entry.withdrawn(), entry.copies());
    for (Remnant remnant : remnants) {
      if (remnant.id().equals(id)) {
        title = title.isEmpty() ? remnant.title() : title;
        withdrawn = union(withdrawn, remnant.dates());
      }
    }
    notes().forget(id);
    long serial = Math.max(leastSerial, nextSerial(entry));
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
        entry.film(),
        entry.otherSources(),
        entry.recipes());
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
        entry.film(),
        entry.otherSources(),
        entry.recipes());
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
