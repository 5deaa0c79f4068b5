package com.lumendome.origin.publishing;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;

/**
 * What a copy of a show has besides its tiles: the files of its notes, and its plain rendition.
 * Whoever checks, copies or mends a show's tiles does the same to these, in a folder or a bucket.
 */
public record Attachments(StoredCopy copy) {
  /** Reads every byte, and throws {@link BadInputException} unless each is there and right. */
  public void requireIntact() throws IOException {
    if (!new AboutFolder(copy).isIntact()) {
      throw damaged("notes, in 'about', are");
    }
    if (shouldHaveRendition() && new PlainFolder(copy).checked().isEmpty()) {
      throw damaged("plain rendition is");
    }
  }

  /**
   * Gives another copy whatever is sound here, and missing or damaged there.
   *
   * @return false if that leaves it without a rendition which this one offers
   */
  public boolean copyTo(StoredCopy other) throws IOException {
    if (other.equals(copy)) {
      return true;
    }
    AboutFolder notes = new AboutFolder(copy);
    boolean lacksOffered = false;
    if (shouldHaveRendition() && new PlainFolder(other).checked().isEmpty()) {
      PlainFolder rendition = new PlainFolder(copy);
      lacksOffered = notes.offer().plain();
      for (PlainLadder sound : rendition.checked().stream().toList()) {
        rendition.copyTo(other, sound);
        lacksOffered = false;
      }
    }
    // Last, since they offer the rendition.
    notes.copyTo(new AboutFolder(other));
    return !lacksOffered;
  }

  private boolean shouldHaveRendition() throws IOException {
    return new AboutFolder(copy).offer().plain()
        || !copy.storage().names(copy.folder() + "/" + PlainFolder.NAME).isEmpty();
  }

  private static BadInputException damaged(String what) {
    return new BadInputException(
        "the copy's %s missing or damaged; finish copying it, copy it again, or publish its film again"
            .formatted(what));
  }
}
