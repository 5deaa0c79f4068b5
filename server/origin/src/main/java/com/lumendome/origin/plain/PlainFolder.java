package com.lumendome.origin.plain;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.plain.PlainLadder.Sum;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The plain rendition in one copy of a show. A file counts only if its ladder bears it out. */
public record PlainFolder(StoredCopy copy) {
  public static final String NAME = "plain";
  public static final String LADDER = "ladder.json";

  /** Empty if there is none, or it is damaged. */
  public Optional<PlainLadder> ladder() throws IOException {
    try {
      return Optional.of(Json.read(copy.read(NAME + "/" + LADDER), PlainLadder.class));
    } catch (NoSuchFileException | BadInputException e) {
      return Optional.empty();
    }
  }

  /**
   * Reads every byte. Empty unless each file is sound, and else the ladder with every file's sum,
   * also if the stored one has none.
   */
  public Optional<PlainLadder> checked() throws IOException {
    PlainLadder ladder = ladder().orElse(null);
    if (ladder == null) {
      return Optional.empty();
    }
    List<String> files = ladder.files();
    List<Optional<Sum>> found =
        EachSegment.map(
            files.size(), _ -> {}, it -> check(files.get(it), ladder).map(PlainFile::sum));
    Map<String, Sum> sums = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      if (found.get(i).isEmpty()) {
        return Optional.empty();
      }
      sums.put(files.get(i), found.get(i).orElseThrow());
    }
    return Optional.of(ladder.with(sums));
  }

  /** Empty if it is missing, damaged or unreadable. */
  Optional<PlainFile> check(String file, PlainLadder ladder) {
    try (InputStream bytes =
        Channels.newInputStream(copy.storage().open(pathOf(file), "").bytes())) {
      return PlainFile.read(bytes).filter(it -> ladder.allows(file, it.sum()));
    } catch (IOException missingOrUnreadable) {
      return Optional.empty();
    }
  }

  /**
   * Gives this rendition to another copy, and writes only the files that differ there. The ladder
   * goes first, so that no mixture of two renditions passes for one.
   *
   * @param ladder what {@link #checked} or its maker has just found
   */
  public void copyTo(StoredCopy other, PlainLadder ladder) throws IOException {
    PlainFolder target = new PlainFolder(other);
    List<String> files = ladder.files();
    target.write(LADDER, Json.write(ladder));
    EachSegment.map(files.size(), _ -> {}, it -> mend(target, files.get(it), ladder));
  }

  private boolean mend(PlainFolder target, String file, PlainLadder ladder) throws IOException {
    if (target.check(file, ladder).isPresent()) {
      return false;
    }
    if (copy.storage().equals(target.copy.storage())) {
      copy.storage().copy(pathOf(file), target.pathOf(file));
    } else {
      target.write(file, read(file, ladder));
    }
    return true;
  }

  /** Fails unless it has the ladder's sum. */
  public byte[] read(String file, PlainLadder ladder) throws IOException {
    byte[] bytes = copy.storage().read(pathOf(file));
    if (!ladder.allows(file, Sum.of(bytes))) {
      throw new IOException(pathOf(file) + " in " + copy.storage().name() + " is damaged");
    }
    return bytes;
  }

  public void write(String file, byte[] bytes) throws IOException {
    copy.makeFolder(NAME);
    copy.write(NAME + "/" + file, bytes);
  }

  String pathOf(String file) {
    return copy.folder() + "/" + NAME + "/" + file;
  }
}
