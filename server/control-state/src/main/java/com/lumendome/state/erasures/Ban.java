package com.lumendome.state.erasures;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The delete of a viewer's traces and viewing records, past and future. It holds no name, since
 * every node keeps it for good.
 *
 * @param viewer the digest of the name
 * @param show its id, or zeros for every show
 */
public record Ban(Digest viewer, Digest show) {
  private static final Pattern KEY = Pattern.compile("[0-9a-f]{64}/[0-9a-f]{64}");

  public static Ban of(String viewer, Digest show) {
    return new Ban(Digest.of(viewer.getBytes(UTF_8)), show);
  }

  /** The two that would cover this viewer in this show, the wider first. */
  public static List<Ban> covering(String viewer, Digest show) {
    Ban everywhere = of(viewer, Digest.ZERO);
    return List.of(everywhere, new Ban(everywhere.viewer, show));
  }

  /** Empty unless the text is a {@link #key}. */
  public static Optional<Ban> parse(String key) {
    return Optional.of(key)
        .filter(KEY.asMatchPredicate())
        .map(it -> new Ban(Digest.parse(it.substring(0, 64)), Digest.parse(it.substring(65))));
  }

  public String key() {
    return viewer + "/" + show;
  }

  public long hash() {
    return Digest.of(List.of(viewer, show)).word0();
  }
}
