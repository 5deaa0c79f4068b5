package com.lumendome.control.history;

/**
 * One run of the log, from a rebuild to the next. Raft's rules hold only within one.
 *
 * @param number its first index is this many times {@link LogPosition#GENERATION}
 * @param epoch tells two apart that restored members gave one number; {@link Ancestry#NO_EPOCH} for
 *     the first, and where it is not known
 */
public record Generation(long number, long epoch) {
  public boolean isSameAs(Generation other) {
    return number == other.number
        && (epoch == other.epoch || epoch == Ancestry.NO_EPOCH || other.epoch == Ancestry.NO_EPOCH);
  }
}
