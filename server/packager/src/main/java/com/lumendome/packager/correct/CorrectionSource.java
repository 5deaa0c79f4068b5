package com.lumendome.packager.correct;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Excerpt;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.CorrectionRecipe;
import com.lumendome.state.catalogue.Lineage;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The show that a correction is made from.
 *
 * @param isRepeat whether the title has this correction already, and this was its source
 * @param earlierCuts those that give this show from each longer one that it was made from
 */
public record CorrectionSource(ShowEntry show, boolean isRepeat, List<Cut> earlierCuts) {
  /**
   * An id stands for that show. A title that is corrected in place stands for its newest version,
   * unless the same correction has led to that: it is then made again, and not made twice.
   *
   * @param kept as the operator typed it
   * @param sound see {@link NewSound#digest}
   */
  public static CorrectionSource find(
      ShowCatalogue catalogue,
      String from,
      String title,
      @Nullable String kept,
      Optional<Digest> sound) {
    ShowEntry named = catalogue.onSale(from).orElseThrow(() -> CatalogueClient.unknown(from));
    Lineage lineage = new Lineage(catalogue);
    Optional<Lineage.Step> same =
        from.equals(title) && (kept != null || sound.isPresent())
            ? lineage.of(named).stream()
                // A sound that has been replaced since is gone, and may be put back.
                .filter(
                    it -> isSame(it, kept, sound) || (kept == null && it.recipe().sound() != null))
                .findFirst()
                .filter(it -> isSame(it, kept, sound))
            : Optional.empty();
    ShowEntry source =
        same.isEmpty()
            ? named
            : catalogue
                .onSale(same.get().source().id())
                .orElseThrow(
                    () ->
                        new BadInputException(
                            "'%s' has this correction already, and its source is unpublished. To apply it once more, give --from %s"
                                .formatted(Excerpt.of(title), named.id())));
    return new CorrectionSource(source, same.isPresent(), cutsTo(source, lineage));
  }

  private static boolean isSame(Lineage.Step step, @Nullable String kept, Optional<Digest> sound) {
    Cut cut;
    try {
      cut = Cut.parse(kept, step.source().seconds());
    } catch (BadInputException doesNotFit) {
      return false;
    }
    // Release 0.7.0 kept no recipe, but named a correction's film after its source and its edits.
    return step.recipe().kept() == null
        ? step.source().sources().stream()
            .map(film -> Correction.filmAfter(film, cut, sound))
            .anyMatch(step.made().sources()::contains)
        : step.recipe().equals(Correction.recipeOf(step.source().id(), cut, sound));
  }

  private static List<Cut> cutsTo(ShowEntry show, Lineage lineage) {
    List<Cut> cuts = new ArrayList<>();
    Cut soFar = Cut.none(show.seconds());
    for (Lineage.Step step : lineage.of(show)) {
      CorrectionRecipe recipe = step.recipe();
      if (recipe.kept() != null
          && step.made().seconds() == soFar.sourceSeconds()
          && step.source().seconds() > soFar.sourceSeconds()) {
        soFar = Cut.parse(recipe.kept(), step.source().seconds()).then(soFar);
        cuts.add(soFar);
      }
    }
    return cuts;
  }
}
