package com.lumendome.traces.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.text.Normalizer.normalize;

import com.lumendome.keys.Ticket;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.text.Normalizer.Form;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The body of a delete.
 *
 * @param show its id in hex, or null for every show
 */
public record DeleteRequest(String viewer, @Nullable String show) {
  /** Refuses what no ticket could name. */
  public DeleteRequest {
    Ticket.checkViewer(viewer);
    if (show != null) {
      showId(show);
    }
  }

  /** Refuses the ids that have a meaning of their own in the stores. */
  public static Digest showId(String show) {
    Digest id = Digest.parse(show);
    if (id.equals(Tombstone.EVERY_SHOW) || Deletes.holdsNotes(id)) {
      throw new BadInputException("no show has the id " + show);
    }
    return id;
  }

  public Ban ban() {
    return Ban.of(viewer, id(show));
  }

  public Tombstone tombstone() {
    return new Tombstone(id(show), viewer);
  }

  /** Other viewers, whose names Unicode only composes in another way. */
  public List<DeleteRequest> lookalikes() {
    return Stream.of(normalize(viewer, Form.NFC), normalize(viewer, Form.NFD))
        .distinct()
        .filter(
            name -> !name.equals(viewer) && name.getBytes(UTF_8).length <= Ticket.MAX_VIEWER_BYTES)
        .map(name -> new DeleteRequest(name, show))
        .toList();
  }

  private static Digest id(@Nullable String show) {
    return show == null ? Tombstone.EVERY_SHOW : Digest.parse(show);
  }
}
