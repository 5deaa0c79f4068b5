package com.lumendome.control.history;

import java.util.List;

/**
 * The state after a committed entry.
 *
 * @param members the registrars that held the log then, sorted
 */
public record LogSnapshot(LogPosition at, List<String> members, byte[] bytes) {
  public static final LogSnapshot NONE = new LogSnapshot(LogPosition.START, List.of(), new byte[0]);
}
