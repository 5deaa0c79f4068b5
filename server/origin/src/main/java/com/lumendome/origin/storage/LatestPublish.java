package com.lumendome.origin.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The date of a storage's latest publish. A request is dated after it, so that versions keep their
 * order whatever the publishers' clocks say. Origins read it to learn of a publish, since a bucket
 * bills a listing at twelve times a read.
 */
public record LatestPublish(ShowStorage storage) {
  static final String PATH = ".unpublished/news";

  /**
   * Asks the origins to commit this copy.
   *
   * @param seen the catalogue's entry, as far as the publisher could read it
   */
  public void request(String folder, ShowEntry seen) throws IOException {
    request(folder, seen, null);
  }

  /** The same, on a correction's premise. */
  public void request(String folder, ShowEntry seen, @Nullable Premise premise) throws IOException {
    Instant date = nextDate(seen.published());
    StoredCopy copy = new StoredCopy(storage, folder);
    if (premise != null) {
      copy.writePremise(date, premise);
    }
    copy.label(new CopyLabel(date, true, seen.unpublished() ? seen.serial() : 0));
    write(date);
  }

  /** For a publish that was committed under this date. */
  public void note(Instant published) throws IOException {
    write(nextDate(published));
  }

  /** Differs after each publish. */
  String read() throws IOException {
    try {
      return new String(storage.read(PATH), UTF_8);
    } catch (NoSuchFileException noneYet) {
      if (storage.isBucket()) {
        // To make sure that a file is missing takes a listing each time.
        storage.write(PATH, new byte[0]);
      }
      return "";
    }
  }

  private Instant nextDate(Instant known) throws IOException {
    Optional<Instant> noted = CopyLabel.parse(read()).map(CopyLabel::date);
    // Earlier releases noted none, so the first publish reads their copies' dates.
    List<Instant> dates =
        noted.isPresent() ? List.of(noted.get()) : StoredCopy.readEach(storage, StoredCopy::date);
    return CopyLabel.after(dates.stream().reduce(known, BinaryOperator.maxBy(Instant::compareTo)));
  }

  private void write(Instant date) throws IOException {
    storage.write(PATH, (date + "\n").getBytes(UTF_8));
  }
}
