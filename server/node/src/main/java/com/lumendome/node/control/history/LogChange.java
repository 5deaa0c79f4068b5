package com.lumendome.node.control.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.http.Json;
import java.util.List;

/**
 * What is proposed.
 *
 * @param id random, and the same in every try
 * @param after an index that was committed before the first try
 * @param part empty for the entry with which a leader begins its term, whose bytes name the members
 */
public record LogChange(long id, long after, String part, byte[] bytes) {
  public LogChange {
    Json.requirePresent(part, bytes);
  }

  public static LogChange newTerm(long id, List<String> members) {
    return new LogChange(id, 0, "", String.join(",", members).getBytes(UTF_8));
  }

  boolean beginsTerm() {
    return part.isEmpty();
  }
}
