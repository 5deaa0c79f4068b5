package com.lumendome.lab.run.bucket;

import com.lumendome.lab.run.os.SymbolicLinks;
import com.lumendome.media.Manifest;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.s3.S3Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Uploads shows before any node runs. A segment that several of them share is uploaded once, and
 * its repeats are links in MinIO's own folder. MinIO serves those as it does any object, but does
 * not list them.
 */
public final class BucketFiller {
  private final MinioServer server;

  /** By a segment's real folder, the prefix under which it is uploaded. */
  private final Map<Path, String> prefixes = new ConcurrentHashMap<>();

  public BucketFiller(MinioServer server) {
    this.server = server;
  }

  public void fill(List<ShowFolder> shows) throws IOException {
    EachSegment.map(shows.size(), _ -> {}, show -> linkRepeats(shows.get(show)));
    List<Map.Entry<Path, String>> folders = List.copyOf(prefixes.entrySet());
    try (S3Storage bucket = S3Storage.patient(server.bucket(), server.keys())) {
      EachSegment.map(
          folders.size(),
          _ -> {},
          i -> upload(folders.get(i).getKey(), folders.get(i).getValue(), bucket));
    }
  }

  private ShowFolder linkRepeats(ShowFolder show) throws IOException {
    Manifest manifest = show.readManifest();
    String id = manifest.id().toString();
    prefixes.put(show.path(), id);
    Files.createDirectories(server.folderOf(id));
    SymbolicLinks links = new SymbolicLinks();
    for (int segment = 0; segment < manifest.segments(); segment++) {
      Path own = show.segment(segment);
      Path real = Files.isSymbolicLink(own) ? own.resolveSibling(Files.readSymbolicLink(own)) : own;
      String first = prefixes.putIfAbsent(real.normalize(), id + "/" + segment);
      if (first != null) {
        links.create(server.folderOf(id + "/" + segment), Path.of("..", first));
      }
    }
    return show;
  }

  private static Path upload(Path folder, String prefix, S3Storage bucket) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path file :
          entries.filter(it -> Files.isRegularFile(it, LinkOption.NOFOLLOW_LINKS)).toList()) {
        bucket.write(prefix + "/" + file.getFileName(), Files.readAllBytes(file));
      }
    }
    return folder;
  }
}
