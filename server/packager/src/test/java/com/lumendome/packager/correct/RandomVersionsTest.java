package com.lumendome.packager.correct;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Outcome;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueChange.Offer;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Song;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Operators publish, correct, edit and unpublish one title, side by side and with interruptions. A
 * small model says what must be on sale, in which codecs and with which notes.
 */
@Tag("logic")
class RandomVersionsTest {
  private static final String TITLE = "encore";
  private static final int STEPS = 40;

  /** A cut drops the second at that place, and a letter names a new sound. */
  private static final List<String> EDITS = List.of("1", "2", "3", "A", "B");

  @Test
  void theTitleSellsTheRightShowWithEveryEdit() throws IOException {
    int first = Integer.getInteger("versions.seed", 0);
    int seeds = Integer.getInteger("versions.seeds", 300);
    // In that one, two ways lead to the same twin.
    for (int seed :
        IntStream.concat(IntStream.range(first, first + seeds), IntStream.of(1_748)).toArray()) {
      Story story = new Story(new Random(seed));
      try {
        for (int step = 0; step < STEPS; step++) {
          story.step();
          story.check();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(
            "-Dversions.seed=%d -Dversions.seeds=1%n%s"
                .formatted(seed, String.join("\n", story.told)),
            e);
      }
    }
  }

  /** What a viewer sees and hears. A new sound leaves nothing of the one just before it. */
  private record Content(int film, List<String> edits) {
    Content after(String edit) {
      boolean replaces = !isCut(edit) && !edits.isEmpty() && !isCut(edits.getLast());
      List<String> kept = edits.subList(0, edits.size() - (replaces ? 1 : 0));
      return new Content(film, Stream.concat(kept.stream(), Stream.of(edit)).toList());
    }

    boolean has(String edit) {
      return isCut(edit)
          ? edits.contains(edit)
          : edits.reversed().stream().filter(it -> !isCut(it)).limit(1).anyMatch(edit::equals);
    }

    List<Integer> seconds() {
      List<Integer> seconds = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
      edits.stream()
          .filter(it -> isCut(it))
          .forEach(it -> seconds.remove(/* index */ Integer.parseInt(it)));
      return seconds;
    }
  }

  private static boolean isCut(String edit) {
    return Character.isDigit(edit.charAt(0));
  }

  /** Who wrote the set list and the captions, or "" if they were removed. */
  private record Authors(String songs, String captions) {
    static final Authors FILM = new Authors("film", "film");
  }

  private static final class Stock {
    final Set<VideoCodec> codecs = EnumSet.noneOf(VideoCodec.class);
    Authors notes;

    Stock(Authors notes) {
      this.notes = notes;
    }
  }

  private interface Ending {
    void run() throws IOException;
  }

  private static final class Story {
    final List<String> told = new ArrayList<>();
    private final Random random;
    private final MemoryLog log = new MemoryLog();
    private final Map<String, byte[]> files = new HashMap<>();
    private final Map<String, Content> contents = new HashMap<>();

    /** The commands that have read the catalogue, and not committed yet. */
    private final List<Ending> running = new ArrayList<>();

    // The model.
    private final Map<Content, Stock> stocks = new LinkedHashMap<>();
    private @Nullable Content sold;
    private @Nullable Content lastSold;

    Story(Random random) {
      this.random = random;
    }

    void step() throws IOException {
      int draw = random.nextInt(20);
      if (sold == null || draw < 5) {
        publish(new Content(random.nextInt(2), List.of()), pick(List.of(VideoCodec.values())));
      } else if (draw < 11) {
        begin(correct(pick(EDITS), random.nextInt(4) > 0));
      } else if (draw < 14) {
        begin(edit());
      } else if (draw < 18 && !running.isEmpty()) {
        Ending ending = running.remove(random.nextInt(running.size()));
        // One in four is interrupted before its commit.
        if (draw < 17) {
          ending.run();
        }
      } else if (draw >= 18) {
        unpublish(random.nextInt(5) == 0 ? List.copyOf(stocks.keySet()) : List.of(anyOnSale()));
      }
    }

    private void begin(Ending ending) throws IOException {
      if (random.nextBoolean()) {
        ending.run();
      } else {
        running.add(ending);
      }
    }

    private void publish(Content film, VideoCodec codec) {
      Copy copy = copy(film, random.nextInt(2), new FilmCoding(digest(film), codec));
      boolean byRequest = random.nextInt(4) == 0;
      told.add("publish " + film + " " + codec + (byRequest ? " by request" : ""));
      if (byRequest) {
        request(copy, null);
      } else {
        commits(new CatalogueChange.Sell(copy, false));
      }
      Stock stock = stocks.get(film);
      boolean hasH264 = stock != null && stock.codecs.contains(VideoCodec.H264);
      if (!took(copy)) {
        assertThat(codec == VideoCodec.AV1 && !hasH264).as("it may lock devices out").isTrue();
        return;
      }
      offer(copy.id(), draft(film, "film", "film"));
      boolean isFurtherCodec =
          stock != null && (!stock.codecs.contains(codec) || (hasH264 && codec == VideoCodec.AV1));
      if (!isFurtherCodec && !isCorrected(film)) {
        sold = film;
      }
      stocks.computeIfAbsent(film, _ -> new Stock(Authors.FILM)).codecs.add(codec);
    }

    private boolean isCorrected(Content film) {
      return film.edits.isEmpty()
          && stocks.keySet().stream().anyMatch(it -> it.film == film.film && !it.equals(film));
    }

    /** As {@code publish --from} goes about it. */
    private Ending correct(String edit, boolean byTitle) throws IOException {
      Content named = byTitle ? Objects.requireNonNull(sold) : anyOnSale();
      boolean isRepeat = byTitle && named.has(edit);
      told.add("begin " + edit + " of " + named + (byTitle ? " by title" : " by id"));
      String kept = isCut(edit) ? "0-" + edit + "," + (Integer.parseInt(edit) + 1) + "-" : null;
      Optional<Digest> sound = Optional.of(Digest.parse(digest(edit))).filter(_ -> kept == null);
      CorrectionSource found;
      try {
        found =
            CorrectionSource.find(catalogue(), byTitle ? TITLE : idOf(named), TITLE, kept, sound);
      } catch (BadInputException sourceIsGone) {
        assertThat(isRepeat).as(sourceIsGone.getMessage()).isTrue();
        return () -> {};
      }
      assertThat(found.isRepeat()).as("a repeat").isEqualTo(isRepeat);
      ShowEntry show = found.show();
      Content source = Objects.requireNonNull(contents.get(show.id()));
      assertThat(isRepeat || source.equals(named)).as("the source is " + source).isTrue();
      Content made = source.after(edit);
      Cut cut = Cut.parse(kept, show.seconds());
      String film = Correction.filmAfter(show.sources().getFirst(), cut, sound);
      List<VideoCodec> codecs =
          Stream.concat(Stream.of(show), catalogue().twinOf(show).stream())
              .map(it -> Objects.requireNonNull(it.film()).codec())
              .toList();
      About about = notes().of(show.id());
      AboutDraft carried =
          CarriedNotes.after(cut, about, name -> Objects.requireNonNull(files.get(name)));
      Premise premise =
          Premise.of(show.id(), Premise.sales(catalogue(), List.of(TITLE)), about, About.NONE);
      String saleBefore = idOf(Objects.requireNonNull(sold));
      Authors notesBefore = stock(source).notes;
      return () -> {
        if (stocks.containsKey(made)
            && Collections.disjoint(stock(made).codecs, codecs)
            && catalogue().named(TITLE).stream()
                .noneMatch(it -> it.sellable() && it.sources().contains(film))) {
          // With no show and no film in common, two ways to the same content are two versions.
          return;
        }
        List<Copy> copies = new ArrayList<>();
        codecs.forEach(codec -> copies.add(copy(made, 0, new FilmCoding(film, codec))));
        copies.replaceAll(it -> it.equals(copies.getFirst()) ? it : it.under(Av1Rule.NEVER));
        if (!copies.getFirst().id().equals(show.id())) {
          copies.set(0, copies.getFirst().madeBy(Correction.recipeOf(show.id(), cut, sound)));
        }
        boolean holds =
            catalogue().listing(show.id()).sellable()
                && idOf(Objects.requireNonNull(sold)).equals(saleBefore)
                && stock(source).notes.equals(notesBefore);
        boolean byRequest = !stocks.containsKey(made) && random.nextInt(4) == 0;
        told.add("end " + edit + " of " + source + (byRequest ? " by request" : ""));
        files.putAll(carried.files());
        if (!byRequest) {
          commits(new CatalogueChange.Correct(copies, false, carried.about(), premise));
        } else if (request(copies.getFirst(), premise)) {
          offer(copies.getFirst().id(), carried);
          copies.stream().skip(1).forEach(twin -> request(twin, null));
        }
        if (!took(copies.getFirst())) {
          assertThat(holds && codecs.contains(VideoCodec.H264)).as("it had to succeed").isFalse();
          return;
        }
        assertThat(holds || made.equals(sold)).as("it undoes nothing").isTrue();
        noteCorrection(source, made, notesBefore, isRepeat);
        stock(made).codecs.addAll(codecs);
      };
    }

    private void noteCorrection(Content source, Content made, Authors notes, boolean isRepeat) {
      stocks.putIfAbsent(made, new Stock(notes));
      if (source.equals(sold) && !made.equals(sold)) {
        stock(made).notes = notes;
        sold = made;
      } else if (!isRepeat) {
        // A correction of an earlier version passes all but the corrections of its own result.
        Content now = selling();
        boolean mayWait =
            stocks.keySet().stream()
                    .anyMatch(it -> it.film == made.film && !it.edits.isEmpty() && !it.equals(made))
                || stock(made).codecs.size() == 1;
        assertThat(now).isIn(made, mayWait ? sold : made);
        sold = now;
      }
    }

    /** As {@code about} goes about it. */
    private Ending edit() {
      boolean byTitle = random.nextBoolean();
      Content named = byTitle ? Objects.requireNonNull(sold) : anyOnSale();
      String id = idOf(named);
      String author = random.nextInt(3) == 0 ? "" : "edit" + told.size();
      boolean ofSongs = random.nextBoolean();
      AboutDraft draft = draft(named, ofSongs ? author : null, ofSongs ? null : author);
      return () -> {
        told.add("edit " + named + ": " + draft.about());
        files.putAll(draft.files());
        boolean done =
            ShowNotes.edit(log, id, byTitle, draft.about()).join() instanceof Outcome.Committed;
        assertThat(done)
            .as("an edit of a title reaches what it sells, or is refused")
            .isEqualTo(catalogue().listing(id).sellable() && (!byTitle || named.equals(sold)));
        if (done) {
          Authors old = stock(named).notes;
          stock(named).notes =
              ofSongs ? new Authors(author, old.captions) : new Authors(old.songs, author);
        }
      };
    }

    private void unpublish(List<Content> going) {
      told.add("unpublish " + going);
      List<CatalogueChange.Remnant> shows =
          catalogue().named(TITLE).stream()
              .filter(it -> going.contains(contents.get(it.id())))
              .map(it -> new CatalogueChange.Remnant(it.id(), TITLE, List.of()))
              .toList();
      commits(new CatalogueChange.Unpublish(shows.getFirst().id(), shows));
      going.forEach(stocks::remove);
      if (stocks.isEmpty()) {
        lastSold = sold;
        sold = null;
      } else if (going.contains(sold)) {
        sold = selling();
        assertThat(isCorrected(sold)).as("a film is sold before its correction").isFalse();
      }
    }

    void check() {
      assertThat(catalogue().onSale(TITLE).map(it -> contents.get(it.id())))
          .as("on sale")
          .isEqualTo(Optional.ofNullable(sold));
      assertThat(catalogue().version(TITLE).map(it -> contents.get(it.show().id())))
          .as("reported on")
          .isEqualTo(Optional.ofNullable(sold == null ? lastSold : sold));
      Map<Content, Set<VideoCodec>> codecs = new HashMap<>();
      for (ShowEntry show :
          catalogue().named(TITLE).stream().filter(ShowEntry::sellable).toList()) {
        Content content = Objects.requireNonNull(contents.get(show.id()));
        ShowEntry ticket = catalogue().onSale(show.id()).orElseThrow();
        Stream.concat(Stream.of(ticket), catalogue().twinOf(ticket).stream())
            .map(it -> Objects.requireNonNull(it.film()).codec())
            .forEach(codecs.computeIfAbsent(content, _ -> EnumSet.noneOf(VideoCodec.class))::add);
        Authors authors = stock(content).notes;
        assertThat(notes().of(show.id()).shared())
            .as("the notes of %s, which are by %s", content, authors)
            .isEqualTo(draft(content, authors.songs, authors.captions).about());
      }
      assertThat(codecs).containsOnlyKeys(stocks.keySet());
      stocks.forEach((content, stock) -> assertThat(codecs).containsEntry(content, stock.codecs));
    }

    /** A song and a cue for each second, which name their author and that second of the film. */
    private static AboutDraft draft(
        Content show, @Nullable String songs, @Nullable String captions) {
      List<Integer> seconds = show.seconds();
      AboutDraft draft = new AboutDraft();
      if (songs != null) {
        draft.songs(
            IntStream.range(0, songs.isEmpty() ? 0 : seconds.size())
                .mapToObj(at -> new Song(songs + seconds.get(at), at, at + 1))
                .toList());
      }
      if (captions != null) {
        draft.captions(
            "en",
            new Captions(
                IntStream.range(0, captions.isEmpty() ? 0 : seconds.size())
                    .mapToObj(
                        at ->
                            new Captions.Cue(
                                at * 1_000L, at * 1_000L + 500, captions + seconds.get(at)))
                    .toList()));
      }
      return draft;
    }

    /** Its id follows from its content, as a real show's does. */
    private Copy copy(Content content, int rate, FilmCoding film) {
      String id = digest(List.of(content, rate, film.codec()));
      contents.put(id, content);
      return new Copy(
          id,
          TITLE,
          content.seconds().size(),
          1,
          Instant.ofEpochSecond(log.index()),
          id,
          film,
          film.codec() == VideoCodec.AV1 ? Av1Rule.IF_IT_DISPLACES_NONE : null,
          List.of(),
          null);
    }

    private boolean request(Copy copy, @Nullable Premise premise) {
      long follows = catalogue().listing(copy.id()).serial();
      commits(new CatalogueChange.Requested(List.of(new Offer(copy, follows, premise))));
      return took(copy);
    }

    private void commits(CatalogueChange change) {
      told.add("  " + change.proposeTo(log).join().getClass().getSimpleName());
    }

    private boolean took(Copy copy) {
      ShowEntry show = catalogue().listing(copy.id());
      return show.sellable() && show.copies().contains(copy.date());
    }

    private void offer(String id, AboutDraft draft) {
      files.putAll(draft.files());
      ShowNotes.offer(log, id, draft.about()).join().orThrow();
    }

    private Content selling() {
      return Objects.requireNonNull(contents.get(catalogue().onSale(TITLE).orElseThrow().id()));
    }

    private String idOf(Content content) {
      return catalogue().named(TITLE).stream()
          .filter(it -> content.equals(contents.get(it.id())))
          .flatMap(it -> catalogue().onSale(it.id()).stream())
          .findFirst()
          .orElseThrow()
          .id();
    }

    private Stock stock(Content content) {
      return Objects.requireNonNull(stocks.get(content), () -> content + " must not be on sale");
    }

    private Content anyOnSale() {
      return pick(List.copyOf(stocks.keySet()));
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private ShowCatalogue catalogue() {
      return log.part(ShowCatalogue.KIND);
    }

    private ShowNotes notes() {
      return log.part(ShowNotes.KIND);
    }
  }

  private static String digest(Object value) {
    return Digest.of(value.toString().getBytes(UTF_8)).toString();
  }
}
