package com.lumendome.control;

import com.lumendome.media.BadInputException;
import com.lumendome.transport.http.Request;
import java.util.Optional;

/**
 * Makes all tries of one command one change, through whichever nodes they come. The first to be
 * committed acts, and the others hear its answer.
 *
 * @param id random
 * @param after an index that was committed before the first try. With a fresh one for each try, a
 *     late try could come after the log has forgotten the id
 */
public record ChangeId(long id, long after) {
  /** For a request's path. */
  public String asQuery() {
    return "?change=" + id + "&after=" + after;
  }

  public static Optional<ChangeId> of(Request request) {
    try {
      return request
          .query("change")
          .map(
              id ->
                  new ChangeId(
                      Long.parseLong(id), Long.parseLong(request.query("after").orElse(""))));
    } catch (NumberFormatException e) {
      throw new BadInputException("change and after must be whole numbers", e);
    }
  }
}
