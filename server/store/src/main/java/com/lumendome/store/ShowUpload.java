package com.lumendome.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.origin.ShowFolder;
import com.lumendome.origin.UnfinishedShow;
import com.lumendome.origin.UnpublishMarks;
import com.lumendome.origin.VersionOrder;
import com.lumendome.store.S3Storage.Stored;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Copies a show from a folder to a bucket. It skips files that are there with the right bytes, so
 * it resumes and repairs. The manifest goes last, and origins list nothing without one.
 */
public final class ShowUpload {
  /** Each holds one pack, of up to 10 MB, in memory. */
  private static final int SEGMENTS_AT_ONCE = 8;

  /** Counts of files. */
  public record Result(int sent, int alreadyThere) {}

  private final ShowFolder folder;
  private final S3Storage store;
  private final Manifest manifest;
  private final Digest id;

  public ShowUpload(ShowFolder folder, S3Storage store) throws IOException {
    this.folder = folder;
    this.store = store;
    manifest = folder.readManifest();
    id = manifest.id();
  }

  /**
   * Uploads what is missing.
   *
   * @param lowestStamp covers the unpublishings that have left no mark in the bucket
   * @param rules see {@link VersionOrder#nextDate}
   * @param progress is told how many segments are done, on the calling thread
   */
  public Result run(long lowestStamp, AccessRules rules, IntConsumer progress) throws IOException {
    UnpublishMarks marks = new UnpublishMarks(store);
    long stamp = marks.nextStamp(id, lowestStamp);
    new BucketClaim(store, id).make(stamp, BucketClaim.PATIENCE);
    marks.follow(id, rules);
    Stored title =
        store.put(id + "/" + UnfinishedShow.TITLE_FILE, manifest.title().getBytes(UTF_8));
    Map<String, String> stored = store.tags(id + "/");
    int sent = send(List.of(folder.catalog()), stored);
    int done = 0;
    try (var counts =
        IntStream.range(0, manifest.segments())
            .boxed()
            .gather(Gatherers.mapConcurrent(SEGMENTS_AT_ONCE, s -> sendSegment(s, stored)))) {
      for (var count = counts.iterator(); count.hasNext(); progress.accept(++done)) {
        sent += count.next();
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    checkAllAreThere();
    VersionOrder.date(store, id.toString(), VersionOrder.nextDate(store, manifest, rules));
    sent += send(List.of(folder.manifest()), Map.of());
    marks.announce();
    store.delete(title);
    return new Result(sent, manifest.segments() * (Grid.LEVELS + 1) + 2 - sent);
  }

  /** The show may have been unpublished since the upload began. */
  private void checkAllAreThere() throws IOException {
    Map<String, String> stored = store.tags(id + "/");
    List<Path> all = new ArrayList<>(List.of(folder.catalog()));
    IntStream.range(0, manifest.segments()).forEach(segment -> all.addAll(files(segment)));
    if (!all.stream().map(this::key).allMatch(stored::containsKey)) {
      throw new IOException("files of the show were deleted from " + store.name() + " meanwhile");
    }
  }

  private int sendSegment(int segment, Map<String, String> stored) {
    try {
      return send(files(segment), stored);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int send(List<Path> files, Map<String, String> stored) throws IOException {
    int sent = 0;
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      String tag = stored.get(key(file));
      if (tag == null || !tag.equals(HexFormat.of().formatHex(S3Storage.md5(bytes)))) {
        store.write(key(file), bytes);
        sent++;
      }
    }
    return sent;
  }

  private List<Path> files(int segment) {
    List<Path> files = new ArrayList<>(List.of(folder.index(segment)));
    IntStream.range(0, Grid.LEVELS).forEach(level -> files.add(folder.pack(segment, level)));
    return files;
  }

  private String key(Path file) {
    return id + "/" + folder.path().relativize(file);
  }
}
