package com.lumendome.origin.about;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.about.Captions;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.Song;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers some of a show's notes, and the files that they name. */
public final class AboutDraft {
  private final Map<String, byte[]> files = new HashMap<>();
  private About about = About.NONE;

  public About about() {
    return about;
  }

  /** By their names. */
  public Map<String, byte[]> files() {
    return files;
  }

  public void songs(List<Song> songs) {
    set(new About(songs, Map.of(), null, null, false));
  }

  /** No cues remove the language. */
  public void captions(String language, Captions captions) {
    String file = captions.cues().isEmpty() ? "" : add(captions.webVtt());
    set(new About(null, Map.of(language, file), null, null, false));
  }

  /** No bytes remove it. */
  public void poster(byte[] jpeg) {
    set(new About(null, Map.of(), jpeg.length == 0 ? "" : add(jpeg), null, false));
  }

  public void thumbnails(int everyS, byte[] chunks) {
    set(new About(null, Map.of(), null, new About.Thumbnails(everyS, add(chunks)), false));
  }

  public void hasPlainRendition() {
    set(new About(null, Map.of(), null, null, true));
  }

  private void set(About part) {
    about = part.over(about);
  }

  private String add(byte[] bytes) {
    if (bytes.length > AboutFolder.MAX_FILE_BYTES) {
      throw new BadInputException("it takes over " + AboutFolder.MAX_FILE_BYTES + " bytes");
    }
    String name = Digest.of(bytes).toString();
    files.put(name, bytes);
    return name;
  }
}
