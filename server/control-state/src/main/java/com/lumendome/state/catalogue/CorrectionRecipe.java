package com.lumendome.state.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import org.jspecify.annotations.Nullable;

/**
 * How a correction was made.
 *
 * @param from the id of its source
 * @param kept the stretches of that, such as {@code 0-600,904-7200}. Null for a show of release
 *     0.7.0, which did not say, and so may or may not have been made from that source
 * @param sound the digest of its new sound, if it has one
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CorrectionRecipe(String from, @Nullable String kept, @Nullable String sound) {
  public CorrectionRecipe {
    Json.requirePresent(from);
    Digest.parse(from);
  }
}
