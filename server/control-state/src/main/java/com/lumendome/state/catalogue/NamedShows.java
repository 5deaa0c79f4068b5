package com.lumendome.state.catalogue;

import com.lumendome.media.VideoCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an id or a title stands for in a command. Some viewers of an H.264 show are known under the
 * id of its twin in AV1. An AV1 id stands for itself alone, and a title for all its versions.
 *
 * @param named see {@link ShowCatalogue#named}
 * @param twins the AV1 shows of the named H.264 show's film, unpublished or not
 * @param sharers the other H.264 shows of that film, whose twins those are too
 * @param formerTwins unpublished AV1 versions that now pair with none. The named show may have been
 *     their twin, before it returned from a retagged file
 */
public record NamedShows(
    List<ShowEntry> named,
    List<ShowEntry> twins,
    List<ShowEntry> sharers,
    List<ShowEntry> formerTwins) {
  static NamedShows alone(List<ShowEntry> named) {
    return new NamedShows(named, List.of(), List.of(), List.of());
  }

  static NamedShows ofH264(ShowEntry show, List<ShowEntry> versions) {
    return new NamedShows(
        List.of(show),
        ShowCatalogue.encodingsOf(show, VideoCodec.AV1, versions).toList(),
        ShowCatalogue.encodingsOf(show, VideoCodec.H264, versions)
            .filter(it -> !it.id().equals(show.id()))
            .toList(),
        versions.stream()
            .filter(
                it -> it.unpublished() && it.isIn(VideoCodec.AV1) && it.seconds() == show.seconds())
            .filter(
                it -> ShowCatalogue.encodingsOf(it, VideoCodec.H264, versions).findAny().isEmpty())
            .toList());
  }

  public List<ShowEntry> withTwins() {
    return Stream.concat(named.stream(), twins.stream()).toList();
  }

  /** An AV1 twin goes with the last H.264 version of its film. */
  public List<ShowEntry> toUnpublish() {
    return sharers.stream().anyMatch(ShowEntry::sellable) ? named : withTwins();
  }
}
