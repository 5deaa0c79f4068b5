package com.lumendome.control.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.Format;
import com.lumendome.host.Json;
import java.util.List;

/**
 * What is proposed.
 *
 * @param id random, and the same in every try
 * @param after an index that was committed before the first try. The entry that begins a term has
 *     its leader's format here, or 0 from release 0.6.1
 * @param part empty for the entry with which a leader begins its term, whose bytes name the members
 */
public record LogChange(long id, long after, String part, byte[] bytes) {
  public LogChange {
    Json.requirePresent(part, bytes);
  }

  public static LogChange newTerm(long id, List<String> members) {
    return new LogChange(id, Format.NEWEST.number(), "", String.join(",", members).getBytes(UTF_8));
  }

  public boolean beginsTerm() {
    return part.isEmpty();
  }
}
