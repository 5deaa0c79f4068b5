package com.lumendome.packager.correct;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.state.catalogue.About;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Moves a show's set list, captions and poster to its correction. */
public final class CarriedNotes {
  /** Gives the files that the source's notes name. */
  public interface Shelf {
    byte[] read(String name) throws IOException;
  }

  private CarriedNotes() {}

  /** What was removed stays removed, or publishing the film again would bring it back. */
  public static AboutDraft after(Cut cut, About about, Shelf files) throws IOException {
    AboutDraft draft = new AboutDraft();
    if (about.setList() != null) {
      draft.songs(cut.of(about.songs()));
    }
    for (Map.Entry<String, String> track : about.captions().entrySet()) {
      draft.captions(
          track.getKey(),
          track.getValue().isEmpty()
              ? new Captions(List.of())
              : cut.of(Captions.parse(new String(files.read(track.getValue()), UTF_8))));
    }
    String poster = about.poster();
    if (poster != null) {
      draft.poster(poster.isEmpty() ? new byte[0] : files.read(poster));
    }
    return draft;
  }
}
