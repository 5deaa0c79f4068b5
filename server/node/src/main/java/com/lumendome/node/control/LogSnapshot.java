package com.lumendome.node.control;

import java.util.List;

/**
 * The state after a committed entry.
 *
 * @param members the registrars that held the log then, sorted
 */
record LogSnapshot(LogPosition at, List<String> members, byte[] bytes) {
  static final LogSnapshot NONE = new LogSnapshot(LogPosition.START, List.of(), new byte[0]);
}
