package com.lumendome.state.catalogue;

import com.lumendome.control.ControlView;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a correction read before it was made. It goes on sale only while that holds, since it would
 * otherwise undo another correction or an edit.
 *
 * @param source the id of the show that it corrects
 * @param onSale by title, the id that was on sale, or ""
 * @param notes digests of the source's shared notes, any of which the correction has carried over
 */
public record Premise(String source, Map<String, String> onSale, List<String> notes) {
  public Premise {
    Json.requirePresent(source, onSale, notes);
    onSale = new TreeMap<>(onSale);
  }

  /** What these titles sell. It is read with the source, and the notes may be read later. */
  public static Map<String, String> sales(ShowCatalogue catalogue, List<String> titles) {
    Map<String, String> sales = new TreeMap<>();
    titles.forEach(it -> sales.put(it, catalogue.onSale(it).map(ShowEntry::id).orElse("")));
    return sales;
  }

  /**
   * Accepts the source's notes as they are, and once an origin has offered the stored ones.
   *
   * @param inLog the source's notes, or none if the log could not be asked
   * @param stored those in its folder, which an origin may add to them meanwhile
   */
  public static Premise of(String source, Map<String, String> onSale, About inLog, About stored) {
    return new Premise(
        source, onSale, Stream.of(inLog, inLog.over(stored)).map(Premise::digest).toList());
  }

  /** Empty if it holds. */
  Optional<String> breach(ControlView state) {
    ShowCatalogue catalogue = state.part(ShowCatalogue.KIND);
    if (catalogue.listing(source).unpublished()) {
      return Optional.of("its source has been unpublished");
    }
    if (!notes.contains(digest(state.part(ShowNotes.KIND).of(source)))) {
      return Optional.of("its source's notes have been edited");
    }
    return sales(catalogue, List.copyOf(onSale.keySet())).entrySet().stream()
        .filter(now -> !now.getValue().equals(onSale.get(now.getKey())))
        .map(now -> "another version of '%s' is on sale".formatted(Excerpt.of(now.getKey())))
        .findFirst();
  }

  private static String digest(About about) {
    return Digest.of(Json.write(about.shared())).toString();
  }
}
