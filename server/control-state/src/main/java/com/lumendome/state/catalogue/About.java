package com.lumendome.state.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is said about a show, outside its id. A file is named by its SHA-256, and lies in the show's
 * folder. Null stands for what has never been set, and an empty list or name for what was removed.
 *
 * @param captions a WebVTT file for each language tag
 * @param poster a JPEG file
 * @param plain whether the show's folder has a plain rendition
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record About(
    @Nullable List<Song> setList,
    Map<String, String> captions,
    @Nullable String poster,
    @Nullable Thumbnails thumbnails,
    boolean plain) {
  public static final About NONE = new About(null, Map.of(), null, null, false);

  /** These keep the notes of 1,000 shows under 60 MB in every node, and usual ones under 2 MB. */
  public static final int MAX_SONGS = 200;

  public static final int MAX_LANGUAGES = 40;

  /**
   * For a seek bar.
   *
   * @param file JPEG pictures as chunks, the first of second 0
   */
  public record Thumbnails(int everyS, String file) {}

  public About {
    Json.requirePresent(captions);
    captions = Collections.unmodifiableMap(new TreeMap<>(captions));
    if (setList != null && setList.size() > MAX_SONGS) {
      throw new BadInputException("a set list has at most " + MAX_SONGS + " songs");
    }
    if (captions.values().stream().filter(file -> !file.isEmpty()).count() > MAX_LANGUAGES) {
      throw new BadInputException("a show has captions in at most " + MAX_LANGUAGES + " languages");
    }
  }

  public List<Song> songs() {
    return Objects.requireNonNullElse(setList, List.of());
  }

  public List<String> languages() {
    return captions.keySet().stream().filter(it -> captionsIn(it).isPresent()).toList();
  }

  public Optional<String> captionsIn(String language) {
    return Optional.ofNullable(captions.get(language)).filter(file -> !file.isEmpty());
  }

  public Optional<String> posterFile() {
    return Optional.ofNullable(poster).filter(file -> !file.isEmpty());
  }

  public List<String> files() {
    return Stream.of(
            captions.values().stream(),
            Stream.ofNullable(poster),
            Stream.ofNullable(thumbnails).map(Thumbnails::file))
        .flatMap(names -> names)
        .filter(file -> !file.isEmpty())
        .distinct()
        .toList();
  }

  /** The set list, captions and poster, which all encodings of a film have in common. */
  public About shared() {
    return new About(setList, captions, poster, null, false);
  }

  /** This, and whatever else the other has set. */
  public About over(About other) {
    Map<String, String> all = new HashMap<>(other.captions);
    all.putAll(captions);
    return new About(
        setList == null ? other.setList : setList,
        all,
        poster == null ? other.poster : poster,
        thumbnails == null ? other.thumbnails : thumbnails,
        plain || other.plain);
  }
}
