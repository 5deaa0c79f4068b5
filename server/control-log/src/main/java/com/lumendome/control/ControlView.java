package com.lumendome.control;

/** The whole control state, to read: as a node has it, or as a part sees it while it is changed. */
public interface ControlView {
  /** Ask each time: a snapshot replaces the object. It holds every change up to {@link #index}. */
  <P extends ControlPart> P part(PartKind<P> kind);

  /** Of the last change in this copy. It falls only when a restore has lost what the copy had. */
  long index();

  /** The cluster's lasting id, which outlives its keys and a rebuilt log. Empty until known. */
  String clusterId();

  /** False while the state is in the format that release 0.6.1 reads. See {@link FormatGate}. */
  default boolean isPastGate() {
    return part(FormatGate.KIND).isPassed();
  }

  /** Whether the entry at this index, which this copy has, is in the format of release 0.6.1. */
  default boolean isBeforeGate(long index) {
    return !isPastGate() || index < part(FormatGate.KIND).passedAt();
  }

  /**
   * Refuses what nodes of the last release would not understand.
   *
   * @param what such as "publishing"
   * @throws LogUnavailableException before the gate, naming the command that passes it
   */
  default void requirePastGate(String what) {
    if (!isPastGate()) {
      throw FormatGate.closedTo(what);
    }
  }
}
