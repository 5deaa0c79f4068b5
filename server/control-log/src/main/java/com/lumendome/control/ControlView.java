package com.lumendome.control;

import com.lumendome.control.history.Ancestry;

/** The whole control state, to read: as a node has it, or as a part sees it while it is changed. */
public interface ControlView {
  /** Ask each time: a snapshot replaces the object. It holds every change up to {@link #index}. */
  <P extends ControlPart> P part(PartKind<P> kind);

  /** Of the last change in this copy. It falls only when a restore has lost what the copy had. */
  long index();

  /** Says which entries this copy has, where an index alone cannot. */
  Ancestry ancestry();

  default Ancestry.EntryName lastEntry() {
    return ancestry().nameOf(index());
  }

  /** The cluster's lasting id, which outlives its keys and a rebuilt log. Empty until known. */
  String clusterId();

  /** Whether the state is in this format or a later one. See {@link FormatGate}. */
  default boolean has(Format format) {
    return part(FormatGate.KIND).format().includes(format);
  }

  /** Whether the entry at this index, which this copy has, was applied in an earlier format. */
  default boolean isBefore(Format format, long index) {
    return !has(format) || index < part(FormatGate.KIND).passedAt(format);
  }

  /**
   * Refuses what nodes of an earlier format would not understand.
   *
   * @param what such as "publishing"
   * @throws LogUnavailableException before the gate, naming the command that passes it
   */
  default void require(Format format, String what) {
    if (!has(format)) {
      throw FormatGate.closedTo(what);
    }
  }
}
