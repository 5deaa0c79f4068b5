package com.lumendome.origin.plain;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.range.ShowRange;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The plain rendition in one copy of a show. Its ladder is written last. */
public record PlainFolder(StoredCopy copy) {
  public static final String NAME = "plain";
  public static final String LADDER = "ladder.json";

  /** Empty if there is none, or it is damaged. */
  public Optional<PlainLadder> ladder() throws IOException {
    try {
      return Optional.of(Json.read(read(LADDER), PlainLadder.class));
    } catch (NoSuchFileException | BadInputException e) {
      return Optional.empty();
    }
  }

  public boolean hasEveryFile() throws IOException {
    Set<String> names = Set.copyOf(copy.storage().names(copy.folder() + "/" + NAME));
    return ladder().filter(it -> names.containsAll(it.files(ShowRange.WHOLE))).isPresent();
  }

  /** Gives it to a copy that lacks one, if there is one. Returns whether that has one now. */
  public boolean copyTo(StoredCopy other) throws IOException {
    if (new PlainFolder(other).hasEveryFile()) {
      return true;
    }
    if (!hasEveryFile()) {
      return false;
    }
    List<String> files = ladder().orElseThrow().files(ShowRange.WHOLE);
    other.makeFolder(NAME);
    EachSegment.map(files.size(), _ -> {}, it -> copy(files.get(it), other));
    return copy(LADDER, other);
  }

  private boolean copy(String file, StoredCopy other) throws IOException {
    String name = NAME + "/" + file;
    if (copy.storage().equals(other.storage())) {
      copy.storage().copy(copy.folder() + "/" + name, other.folder() + "/" + name);
    } else {
      other.write(name, copy.read(name));
    }
    return true;
  }

  public byte[] read(String file) throws IOException {
    return copy.storage().read(pathOf(file));
  }

  String pathOf(String file) {
    return copy.folder() + "/" + NAME + "/" + file;
  }
}
