package com.lumendome.origin.about;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.catalogue.About;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;

/**
 * The files of a show's notes, inside one copy of the show, so that they are copied, backed up and
 * deleted with it. The control log says which of them count.
 */
public record AboutFolder(StoredCopy copy) {
  /** It fits in a request to a node. */
  public static final int MAX_FILE_BYTES = 1_000_000;

  private static final String FOLDER = "about";

  /** What the publisher made, which origins offer to the log. */
  private static final String OFFER = "published.json";

  /** Empty if it is missing or damaged. */
  public Optional<byte[]> file(String name) throws IOException {
    return read(name).filter(bytes -> Digest.of(bytes).toString().equals(name));
  }

  /** From the first of these copies that has it. */
  public static Optional<byte[]> find(String name, List<StoredCopy> copies) throws IOException {
    for (StoredCopy copy : copies) {
      Optional<byte[]> bytes = new AboutFolder(copy).file(name);
      if (bytes.isPresent()) {
        return bytes;
      }
    }
    return Optional.empty();
  }

  public void add(byte[] bytes) throws IOException {
    write(Digest.of(bytes).toString(), bytes);
  }

  public About offer() throws IOException {
    try {
      return read(OFFER).map(json -> Json.read(json, About.class)).orElse(About.NONE);
    } catch (BadInputException damaged) {
      return About.NONE;
    }
  }

  /** Adds to its offer. */
  public void publish(AboutDraft draft) throws IOException {
    for (byte[] bytes : draft.files().values()) {
      add(bytes);
    }
    addToOffer(draft.about());
  }

  /** Whether its offer, if it has one, is sound, and so is every file that the offer names. */
  public boolean isIntact() throws IOException {
    About offer = offer();
    for (String name : offer.files()) {
      if (file(name).isEmpty()) {
        return false;
      }
    }
    return !offer.equals(About.NONE) || read(OFFER).isEmpty();
  }

  /** Gives the other the sound files that it lacks, and then adds to its offer. */
  public void copyTo(AboutFolder other) throws IOException {
    for (String name : names()) {
      Optional<byte[]> bytes = file(name);
      if (bytes.isPresent() && other.file(name).isEmpty()) {
        other.write(name, bytes.get());
      }
    }
    other.addToOffer(offer());
  }

  private void addToOffer(About more) throws IOException {
    if (!more.equals(About.NONE)) {
      write(OFFER, Json.write(more.over(offer())));
    }
  }

  private List<String> names() throws IOException {
    return copy.storage().names(copy.folder() + "/" + FOLDER);
  }

  private Optional<byte[]> read(String name) throws IOException {
    try {
      return Optional.of(copy.storage().read(copy.folder() + "/" + FOLDER + "/" + name));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private void write(String name, byte[] bytes) throws IOException {
    copy.makeFolder(FOLDER);
    copy.write(FOLDER + "/" + name, bytes);
  }
}
