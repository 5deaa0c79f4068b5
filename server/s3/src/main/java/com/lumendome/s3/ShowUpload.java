package com.lumendome.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Manifest;
import com.lumendome.origin.publishing.Attachments;
import com.lumendome.origin.storage.CopyLabel;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.s3.S3Storage.Stored;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CorrectionRecipe;
import com.lumendome.state.catalogue.FilmCoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a show to a prefix of a bucket. It skips files that are there with the right bytes, so it
 * resumes and repairs. The manifest goes last, and origins offer nothing without one.
 *
 * @param inBucket names the file of the bucket to copy for each that the source lacks
 */
public record ShowUpload(
    StoredCopy source, S3Storage store, String folder, @Nullable UnaryOperator<String> inBucket) {
  /** Each holds one pack, of up to 10 MB, in memory. */
  private static final int SEGMENTS_AT_ONCE = 8;

  /** These hold only a base layer, and wait for the store's own copying. */
  private static final int COPIED_SEGMENTS_AT_ONCE = 64;

  /** Of a source that has every file. */
  public ShowUpload(StoredCopy source, S3Storage store, String folder) {
    this(source, store, folder, null);
  }

  /** The new copy, and counts of files. */
  public record Result(Copy copy, int sent, int alreadyThere) {}

  /** {@code progress} is told how many segments are done, on the calling thread. */
  public Result run(IntConsumer progress) throws IOException {
    Manifest manifest = source.manifest();
    Stored title = store.put(key(UnfinishedShow.TITLE_FILE), manifest.title().getBytes(UTF_8));
    Map<String, String> stored = store.tags(key(""));
    int sent = send(List.of("catalog"), stored);
    int done = 0;
    try (var counts =
        IntStream.range(0, manifest.segments())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    inBucket == null ? SEGMENTS_AT_ONCE : COPIED_SEGMENTS_AT_ONCE,
                    s ->
                        SideBySide.unchecked(
                            files -> send(files, stored), StoredCopy.filesOf(s))))) {
      for (var count = counts.iterator(); count.hasNext(); progress.accept(++done)) {
        sent += count.next();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    StoredCopy copy = new StoredCopy(store, folder);
    if (!new Attachments(source).copyTo(copy)) {
      throw new IOException("files of the show's plain rendition were lost meanwhile");
    }
    if (stored.containsKey(key(StoredCopy.STAMP_FILE))) {
      store.delete(new Stored(key(StoredCopy.STAMP_FILE), null));
    }
    List<String> files =
        Stream.concat(
                Stream.of("catalog"),
                IntStream.range(0, manifest.segments())
                    .mapToObj(StoredCopy::filesOf)
                    .flatMap(List::stream))
            .map(this::key)
            .toList();
    // The show may have been unpublished since the upload began.
    if (!store.tags(key("")).keySet().containsAll(files)) {
      throw new IOException("files of the show were deleted from " + store.name() + " meanwhile");
    }
    CopyLabel label = CopyLabel.unrequested();
    for (FilmCoding film : source.films()) {
      copy.writeFilm(film, source.describe(manifest, label.date()).withoutTwin());
    }
    Optional<CorrectionRecipe> recipe = source.recipe();
    if (recipe.isPresent()) {
      copy.writeRecipe(recipe.get());
    } else if (stored.containsKey(key(StoredCopy.RECIPE_FILE))) {
      recipe = copy.recipe();
    }
    copy.label(label);
    sent += send(List.of("manifest"), Map.of());
    store.delete(title);
    return new Result(copy.describe(manifest, label.date(), recipe), sent, files.size() + 1 - sent);
  }

  private int send(List<String> files, Map<String, String> stored) throws IOException {
    int sent = 0;
    for (String file : files) {
      byte[] bytes;
      try {
        bytes = source.read(file);
      } catch (NoSuchFileException e) {
        if (inBucket == null) {
          throw e;
        }
        // A correction that changes nothing gives its source again.
        if (!inBucket.apply(file).equals(key(file))) {
          store.copy(inBucket.apply(file), key(file));
          sent++;
        }
        continue;
      }
      String tag = stored.get(key(file));
      // A copy with either of these may be on sale, so this is a repair.
      boolean repairs =
          stored.containsKey(key("manifest")) || stored.containsKey(key(StoredCopy.DATE_FILE));
      if (tag == null || !(repairs ? serves(file, bytes) : store.holds(key(file), tag, bytes))) {
        store.write(key(file), bytes);
        sent++;
      }
    }
    return sent;
  }

  /** A store may go on listing a file with its old tag after its disk has damaged it. */
  private boolean serves(String file, byte[] bytes) {
    try {
      return Arrays.equals(store.read(key(file)), bytes);
    } catch (IOException damaged) {
      return false;
    }
  }

  private String key(String file) {
    return folder + "/" + file;
  }
}
