package com.lumendome.state.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the log commits to the {@link ShowCatalogue}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "change")
@JsonSubTypes({
  @JsonSubTypes.Type(value = CatalogueChange.Ask.class, name = "ask"),
  @JsonSubTypes.Type(value = CatalogueChange.Sell.class, name = "sell"),
  @JsonSubTypes.Type(value = CatalogueChange.Correct.class, name = "correct"),
  @JsonSubTypes.Type(value = CatalogueChange.Requested.class, name = "requested"),
  @JsonSubTypes.Type(value = CatalogueChange.Publish.class, name = "publish"),
  @JsonSubTypes.Type(value = CatalogueChange.Found.class, name = "found"),
  @JsonSubTypes.Type(value = CatalogueChange.Unpublish.class, name = "unpublish"),
  @JsonSubTypes.Type(value = CatalogueChange.LostUnpublish.class, name = "lost-unpublish"),
  @JsonSubTypes.Type(value = CatalogueChange.Import.class, name = "import")
})
public sealed interface CatalogueChange {
  /** So many shows fit in a change, with the longest titles and cuts. */
  int BATCH = 50;

  /** Changes nothing. It is how a command reads what an id or a title stands for. */
  record Ask(String show) implements CatalogueChange {
    public Ask {
      Json.requirePresent(show);
    }
  }

  /**
   * A whole copy of a show in a folder or a bucket.
   *
   * @param withoutTwin null unless it is a film in AV1
   * @param otherSources see {@link ShowEntry#otherSources}
   * @param recipe null unless it is a correction
   */
  record Copy(
      String id,
      String title,
      int seconds,
      double byteScale,
      Instant date,
      String folder,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FilmCoding film,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Av1Rule withoutTwin,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> otherSources,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CorrectionRecipe recipe) {
    public Copy {
      otherSources = Objects.requireNonNullElse(otherSources, List.of());
      Json.requirePresent(id, title, date, folder);
      if (!folder.matches(Digest.parse(id) + "(\\.[0-9]{1,18})?")) {
        throw new BadInputException("a copy's folder is not named after its show");
      }
    }

    public Copy(
        String id,
        String title,
        int seconds,
        double byteScale,
        Instant date,
        String folder,
        @Nullable FilmCoding film) {
      this(id, title, seconds, byteScale, date, folder, film, null, List.of(), null);
    }

    /** This copy under another rule, if it is in AV1. */
    public Copy under(Av1Rule rule) {
      return new Copy(
          id,
          title,
          seconds,
          byteScale,
          date,
          folder,
          film,
          withoutTwin == null ? null : rule,
          otherSources,
          recipe);
    }

    Copy alsoOf(List<String> sources) {
      List<String> all = Stream.concat(otherSources.stream(), sources.stream()).toList();
      return new Copy(id, title, seconds, byteScale, date, folder, film, withoutTwin, all, recipe);
    }

    public Copy madeBy(CorrectionRecipe made) {
      return new Copy(
          id, title, seconds, byteScale, date, folder, film, withoutTwin, otherSources, made);
    }
  }

  /**
   * The operator has stored this copy, which becomes its title's newest version, as far as {@link
   * Lineage#ahead} allows. It is refused if it breaks its {@link Av1Rule}.
   *
   * @param inBucket if so, it does nothing in a folder at which a delete may still be aimed
   */
  record Sell(Copy copy, boolean inBucket) implements CatalogueChange {
    public Sell {
      Json.requirePresent(copy);
    }
  }

  /**
   * Sells a correction with its twin and its notes, or else is refused and changes nothing.
   *
   * @param copies the one that tickets name, and then any twin
   */
  record Correct(List<Copy> copies, boolean inBucket, About notes, Premise premise)
      implements CatalogueChange {
    public Correct {
      Json.requirePresent(copies, notes, premise);
      if (copies.isEmpty()) {
        throw new BadInputException("a correction names a copy");
      }
    }
  }

  /**
   * A copy whose publisher could not commit it, and has left a request.
   *
   * @param follows the serial of the unpublishing that the publisher saw, or 0. A request undoes no
   *     other
   * @param premise null unless a correction has left it
   */
  record Offer(
      Copy copy,
      long follows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Premise premise) {
    public Offer(Copy copy, long follows) {
      this(copy, follows, null);
    }

    public Offer {
      Json.requirePresent(copy);
    }
  }

  /**
   * They take their places among their titles' versions by their dates, since a request may be
   * found late. One that breaks its {@link Av1Rule} or its {@link Premise} is skipped.
   */
  record Requested(List<Offer> offers) implements CatalogueChange {
    public Requested {
      offers = List.copyOf(offers);
    }
  }

  /** A {@link Sell} in a log of format 1, which knew no rule on twins. */
  record Publish(Copy copy, boolean inBucket) implements CatalogueChange {
    public Publish {
      Json.requirePresent(copy);
    }
  }

  /** Likewise, a {@link Requested}. */
  record Found(List<Offer> offers) implements CatalogueChange {
    public Found {
      offers = List.copyOf(offers);
    }
  }

  /**
   * What an origin stores of a show, and cannot offer, since it is unfinished or damaged.
   *
   * @param dates none if it has no date
   */
  record Remnant(String id, String title, List<Instant> dates) {
    public Remnant {
      Json.requirePresent(id, title, dates);
      Digest.parse(id);
    }
  }

  /**
   * Takes down a version by its id, or all by their title, with these remnants of them.
   *
   * @param now by which showings are over. Without it, none is
   */
  record Unpublish(String show, List<Remnant> remnants, @Nullable Instant now)
      implements CatalogueChange {
    public Unpublish(String show, List<Remnant> remnants) {
      this(show, remnants, null);
    }

    public Unpublish {
      Json.requirePresent(show, remnants);
    }
  }

  /**
   * An unpublishing that a node hands back to a log which was started without it. It names the
   * copies that it withdrew, and does nothing if the show has any other, since that was published
   * since.
   *
   * @param serial the one that it gave the show
   */
  record LostUnpublish(Remnant show, long serial) implements CatalogueChange {
    public LostUnpublish {
      Json.requirePresent(show);
    }
  }

  /** A show as the {@code access.json} of version 0.5.0 or earlier lists it. */
  record OldListing(long serial, boolean unpublished, String title) {}

  /** An {@link OldListing}, with its date and the stamps of the copies that were unpublished. */
  record OldShow(String id, OldListing listing, Instant date, List<Long> stamps) {
    public OldShow {
      Json.requirePresent(id, listing, date, stamps);
      Json.requirePresent(listing.title());
      Digest.parse(id);
    }
  }

  /** One node's records from before the log. Imports may come in any order, and more than once. */
  record Import(List<OldShow> shows) implements CatalogueChange {
    public Import {
      shows = List.copyOf(shows);
    }
  }

  default CompletableFuture<Outcome> proposeTo(Proposer log) {
    return log.propose(ShowCatalogue.KIND, Json.write(this));
  }

  /** {@code numbers} are the old file's {@code keys}, each with its {@code last_expiry_s}. */
  static List<CatalogueChange> imports(Map<String, OldListing> shows, Map<String, Long> numbers) {
    Map<String, List<Long>> stamps = new HashMap<>();
    numbers.forEach(
        (key, stamp) -> {
          if (key.startsWith("unpublished/")) {
            stamps.computeIfAbsent(key.split("/", -1)[1], _ -> new ArrayList<>()).add(stamp);
          }
        });
    return shows.entrySet().stream()
        .map(
            show ->
                new OldShow(
                    show.getKey(),
                    show.getValue(),
                    Instant.ofEpochMilli(numbers.getOrDefault("published/" + show.getKey(), 0L)),
                    stamps.getOrDefault(show.getKey(), List.of())))
        .gather(Gatherers.windowFixed(BATCH))
        .<CatalogueChange>map(Import::new)
        .toList();
  }
}
