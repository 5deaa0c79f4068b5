package com.lumendome.origin;

import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.CatalogueChange.Offer;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A whole copy in an origin's storage, which goes to the catalogue unless it must wait. */
record FoundCopy(Offer offer, Need need) {
  /** What it needs to go on sale, so that devices without AV1 can play its title. */
  enum Need {
    NOTHING,
    /** It was published alone, or by a release that did not mark pairs. */
    NO_DISPLACING,
    ITS_TWIN
  }

  /** {@code show} is what the catalogue has under its id. */
  static FoundCopy of(StoredCopy stored, Offer offer, ShowEntry show) throws IOException {
    FilmCoding film = offer.copy().film();
    if (film == null
        || film.codec() != VideoCodec.AV1
        || (show.sellable() && show.knows(offer.copy().date()))
        || stored.isAv1Only()) {
      return new FoundCopy(offer, Need.NOTHING);
    }
    return new FoundCopy(
        offer, (!show.sellable() && stored.isPaired()) ? Need.ITS_TWIN : Need.NO_DISPLACING);
  }

  /**
   * Offers those that are new to the catalogue, and need not wait.
   *
   * @param taker returns once the catalogue has them
   */
  static void offerNews(
      Supplier<Stream<FoundCopy>> copies,
      Supplier<ShowCatalogue> catalogue,
      Consumer<List<Offer>> taker) {
    // The second round is for twins that have waited for the first.
    for (int round = 0; round < 2; round++) {
      ShowCatalogue known = catalogue.get();
      List<Offer> news =
          copies
              .get()
              .filter(it -> !known.listing(it.copy().id()).knows(it.copy().date()))
              .filter(it -> !it.waitsForH264(known))
              .map(it -> new Offer(known.keepingItsTwin(it.copy()), it.offer.follows()))
              .toList();
      if (news.isEmpty()) {
        return;
      }
      taker.accept(news);
    }
  }

  Copy copy() {
    return offer.copy();
  }

  boolean waitsForH264(ShowCatalogue catalogue) {
    return switch (need) {
      case NOTHING -> false;
      case NO_DISPLACING -> catalogue.wouldDisplaceH264(offer);
      case ITS_TWIN -> catalogue.wouldSellOnlyInAv1(offer);
    };
  }
}
