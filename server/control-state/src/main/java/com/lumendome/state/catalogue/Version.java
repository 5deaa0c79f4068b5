package com.lumendome.state.catalogue;

import com.lumendome.media.VideoCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an id or a title stands for, in a sale, a refund, a report or an edit.
 *
 * @param show the one that its tickets name. That is in H.264, if the film is
 * @param encodings every show that the same film has given under its title, in any codec and at any
 *     rates, the newest first. They may be unpublished, and have one set list, captions and poster
 * @param ofTitle every show of its title, the newest first
 */
public record Version(ShowEntry show, List<ShowEntry> encodings, List<ShowEntry> ofTitle) {
  /** The version of one of a title's shows. An AV1 show's is that of its newest twin in H.264. */
  public static Version of(ShowEntry named, List<ShowEntry> ofTitle) {
    List<ShowEntry> twins =
        named.isIn(VideoCodec.AV1)
            ? ShowCatalogue.encodingsOf(named, VideoCodec.H264, ofTitle).toList()
            : List.of();
    ShowEntry show = newest(twins).filter(it -> it.sellable() || !named.sellable()).orElse(named);
    return new Version(show, ofTitle.stream().filter(show::isOfSameFilm).toList(), ofTitle);
  }

  /** The newest that is on sale, or else the newest. */
  static Optional<ShowEntry> newest(List<ShowEntry> newestFirst) {
    return Stream.concat(newestFirst.stream().filter(ShowEntry::sellable), newestFirst.stream())
        .findFirst();
  }

  /** The AV1 show that a ticket also admits to. */
  public Optional<ShowEntry> twin() {
    return twins().filter(ShowEntry::sellable).findFirst();
  }

  /** Those of its encodings that are on sale. */
  public List<ShowEntry> sellable() {
    return encodings.stream().filter(ShowEntry::sellable).toList();
  }

  /**
   * The shows whose tickets count as this version's: its own, and any in AV1, which may have been
   * sold alone before. No id counts for two versions.
   */
  public List<String> soldUnder() {
    return ids(twins().filter(it -> of(it, ofTitle).show.equals(show)));
  }

  /**
   * The ids by which to revoke the tickets for one of its shows. A revocation ends every ticket
   * that names an id, so a twin that another version shares is left out, unless it was named.
   */
  public List<String> toRevoke(String namedId) {
    return ids(twins().filter(it -> !isShared(it) || it.id().equals(namedId)));
  }

  private boolean isShared(ShowEntry twin) {
    return ShowCatalogue.encodingsOf(twin, VideoCodec.H264, ofTitle).count() > 1;
  }

  private List<String> ids(Stream<ShowEntry> twins) {
    return Stream.concat(Stream.of(show), twins).map(ShowEntry::id).distinct().toList();
  }

  private Stream<ShowEntry> twins() {
    return encodings.stream().filter(it -> it.isIn(VideoCodec.AV1) && show.isIn(VideoCodec.H264));
  }
}
