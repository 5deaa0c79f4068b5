package com.lumendome.control;

import java.util.List;

/**
 * A {@link ControlPart} with facts that take something away, such as a revocation. A log that was
 * started without some node may lack such a denial. When that node returns, it hands the denial
 * back before it gives up its copy. See docs/design/control.md.
 */
public interface DenialHolder {
  /** Something that a parted copy has, and the log lacks. */
  sealed interface Lost {}

  /**
   * A change of this part that puts a denial in force. Many nodes may propose it, each several
   * times, and the log may move on meanwhile: so the part must apply it harmlessly again. It has at
   * most {@link Proposer#MAX_CHANGE_BYTES}.
   */
  record Repeat(byte[] change) implements Lost {}

  /**
   * A change that only the operator may repeat, since it could destroy what came later. The log
   * keeps the text, and {@code lumen status} shows it until it is dismissed. It says what was lost
   * and names the command, in the same words on every node.
   */
  record Ask(String text) implements Lost {}

  /**
   * Called on the part of the parted copy, which it leaves as it is.
   *
   * @param log the log's present state, which is past the gate; the parted copy may not be
   * @param sharedUpTo both copies have the same entries up to this index. Above it, the same index
   *     may name different changes in the two
   */
  List<Lost> missingFrom(ControlView log, long sharedUpTo);
}
