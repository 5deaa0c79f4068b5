package com.lumendome.origin.publishing;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.util.Optional;

/**
 * What a copy of a show has besides its tiles: the files of its notes, and its plain rendition.
 * Whoever checks, copies or mends a show's tiles does the same to these, in a folder or a bucket.
 */
public record Attachments(StoredCopy copy) {
  /** Reads every byte, and throws {@link BadInputException} unless it has all that it offers. */
  public void requireIntact() throws IOException {
    AboutFolder notes = new AboutFolder(copy);
    if (!notes.isIntact()) {
      throw damaged("notes, in 'about', are");
    }
    if (notes.offer().plain() && new PlainFolder(copy).checked().isEmpty()) {
      throw damaged("plain rendition is");
    }
  }

  /** Gives another copy whatever is sound here, and missing or damaged there. */
  public void copyTo(StoredCopy other) throws IOException {
    if (other.equals(copy)) {
      return;
    }
    AboutFolder notes = new AboutFolder(copy);
    PlainFolder rendition = new PlainFolder(copy);
    boolean offered = notes.offer().plain();
    if ((offered || rendition.ladder().isPresent()) && new PlainFolder(other).checked().isEmpty()) {
      Optional<PlainLadder> sound = rendition.checked();
      if (sound.isPresent()) {
        rendition.copyTo(other, sound.get());
      } else if (offered) {
        throw damaged("plain rendition is");
      }
    }
    // Last, since they offer the rendition.
    notes.copyTo(new AboutFolder(other));
  }

  private static BadInputException damaged(String what) {
    return new BadInputException(
        "the copy's %s missing or damaged; finish copying it, copy it again, or publish its film again"
            .formatted(what));
  }
}
