package com.lumendome.state.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalogue knows of one version of a show. A stored copy is known by its date, which each
 * publish writes anew.
 *
 * @param title empty if nobody has read it
 * @param seconds 0 until a copy has been offered
 * @param published orders the versions of a title
 * @param serial rises at each unpublishing and return. A ticket carries that of its sale
 * @param folder where the show lies. While it is unpublished, where a bucket must take it next
 * @param copies those that the next unpublishing withdraws. While the show is unpublished, these
 *     may have come before that or after, and so are neither sold nor deleted
 * @param withdrawn the copies that origins may delete
 * @param withdrawnStamps those that version 0.5.0 has withdrawn, which knew a copy by its stamp
 * @param film null for a synthetic show, or one that does not say
 * @param otherSources other films that gave the same show, such as its file once it was retagged.
 *     It stays the twin of their shows
 * @param recipes those of the corrections that have given it, the last first
 */
public record ShowEntry(
    String id,
    String title,
    int seconds,
    double byteScale,
    Instant published,
    long serial,
    boolean unpublished,
    String folder,
    List<Instant> copies,
    List<Instant> withdrawn,
    List<Long> withdrawnStamps,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FilmCoding film,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> otherSources,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<CorrectionRecipe> recipes) {
  public static final Comparator<ShowEntry> NEWEST_FIRST =
      Comparator.comparing(ShowEntry::published).thenComparing(ShowEntry::id).reversed();

  public ShowEntry {
    Json.requirePresent(id, title, published, folder, copies, withdrawn, withdrawnStamps);
    Digest.parse(id);
    otherSources = Objects.requireNonNullElse(otherSources, List.of());
    recipes = Objects.requireNonNullElse(recipes, List.of());
  }

  public static ShowEntry unknown(String id) {
    return new ShowEntry(
        id,
        "",
        0,
        0,
        Instant.EPOCH,
        0,
        false,
        id,
        List.of(),
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of());
  }

  /** The prefix in a bucket for a show that returns after the unpublishing with this serial. */
  public static String folderAfter(String id, long serial) {
    return serial == 0 ? id : id + "." + serial;
  }

  /** The serial in a folder's name, or 0. */
  public static long serialIn(String folder) {
    int dot = folder.indexOf('.');
    return dot < 0 ? 0 : Long.parseLong(folder.substring(dot + 1));
  }

  public boolean sellable() {
    return !unpublished && !title.isEmpty();
  }

  /** False if it does not say. */
  public boolean isIn(VideoCodec codec) {
    return film != null && film.codec() == codec;
  }

  /** The digests of every film that has given this show. See {@link FilmCoding#source}. */
  public List<String> sources() {
    return Stream.concat(Stream.ofNullable(film).map(FilmCoding::source), otherSources.stream())
        .toList();
  }

  /** Whether a show of this film would be one of this one's encodings, in either codec. */
  public boolean isOf(FilmCoding made) {
    return sources().contains(made.source());
  }

  /** Whether the other is this show, or another encoding of its film. */
  boolean isOfSameFilm(ShowEntry other) {
    return id.equals(other.id) || !Collections.disjoint(sources(), other.sources());
  }

  boolean hasSameCodec(ShowEntry other) {
    return isIn(VideoCodec.AV1) == other.isIn(VideoCodec.AV1);
  }

  /** False for an id of which the catalogue has never heard. */
  public boolean isKnown() {
    return !equals(unknown(id));
  }

  /** This entry, as a show of all these films. It states the first. */
  ShowEntry ofFilms(VideoCodec codec, List<String> sources) {
    return new ShowEntry(
        id,
        title,
        seconds,
        byteScale,
        published,
        serial,
        unpublished,
        folder,
        copies,
        withdrawn,
        withdrawnStamps,
        new FilmCoding(sources.getFirst(), codec),
        sources.stream().distinct().skip(1).toList(),
        recipes);
  }

  ShowEntry publishedAt(Instant date) {
    return with(date, recipes);
  }

  ShowEntry madeBy(List<CorrectionRecipe> more) {
    return with(published, Stream.concat(more.stream(), recipes.stream()).distinct().toList());
  }

  private ShowEntry with(Instant date, List<CorrectionRecipe> all) {
    return new ShowEntry(
        id,
        title,
        seconds,
        byteScale,
        date,
        serial,
        unpublished,
        folder,
        copies,
        withdrawn,
        withdrawnStamps,
        film,
        otherSources,
        all);
  }

  public boolean knows(Instant copy) {
    return copies.contains(copy) || withdrawn.contains(copy);
  }
}
