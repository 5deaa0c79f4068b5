package com.lumendome.traces.operator;

import com.lumendome.traces.upgrade.OldDeletes;

/**
 * The name under which a cluster holds another's era. To delete that copy does not end the era, in
 * which its own cluster may save on.
 */
final class EraCopy {
  static final String PREFIX = "copy,";

  private EraCopy() {}

  /** An unnamed era keeps its name, since its delete is never taken for certain. */
  static String of(String era) {
    return OldDeletes.isUnnamed(era) ? era : PREFIX + original(era);
  }

  static String original(String era) {
    return era.startsWith(PREFIX) ? era.substring(PREFIX.length()) : era;
  }
}
