package com.lumendome.lab.report;

import com.lumendome.media.Decimals;
import org.jspecify.annotations.Nullable;

/**
 * What all origins together sent to the sites.
 *
 * @param copies how often a byte that any site fetched was sent, on average; null if not known
 */
public record OriginLoad(long sentBytes, @Nullable Double copies) {
  public static OriginLoad of(long sentBytes, DistinctBytes fetched) {
    return new OriginLoad(
        sentBytes,
        fetched.count() == 0 ? null : Decimals.rounded((double) sentBytes / fetched.count(), 2));
  }
}
