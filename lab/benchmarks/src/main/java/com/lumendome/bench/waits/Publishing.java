package com.lumendome.bench.waits;

import static com.lumendome.bench.waits.Stopwatch.require;

import com.lumendome.bench.waits.Stopwatch.Lap;
import com.lumendome.bench.waits.Stopwatch.Ran;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Path;

/** Publishes a show at real size, and hashes every tile against the id that was printed. */
record Publishing(Stopwatch watch, Path folder, int seconds) {
  private static final int SECONDS = 18;

  static void time(Stopwatch watch, Path folder, int scale) throws Exception {
    Publishing publishing = new Publishing(watch, folder, SECONDS * scale);
    watch.lumen("init", folder);
    String input =
        "%d s, %.1f GB"
            .formatted(publishing.seconds, Publisher.diskBytes(publishing.seconds, 1) / 1e9);
    watch.repeat(
        "`publish`",
        input,
        () -> {
          Folders.delete(folder.resolve("shows"));
          return publishing.publish();
        });
    watch.repeat("`publish` again, which only checks", input, publishing::publish);
  }

  private Lap publish() throws IOException, InterruptedException {
    Ran ran =
        watch.lumen("publish", folder.resolve("cluster.yaml"), "encore", "--seconds", seconds);
    Digest id = Digest.parse(ran.output().strip());
    ShowFolder show = new FolderStorage(folder.resolve("shows")).folder(id);
    Catalog catalog = show.readCatalog();
    require(
        catalog.manifest().id().equals(id) && catalog.manifest().segments() == seconds,
        "the manifest is another show's");
    for (int segment = 0; segment < seconds; segment++) {
      require(
          new SegmentFiles(show, segment).isIntact(catalog.indexDigest(segment)),
          "segment " + segment + " is damaged");
    }
    return ran.lap();
  }
}
