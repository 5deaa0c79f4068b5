package com.lumendome.bench.nginx;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A show laid out for a web server, one file a tile. */
final class TileFiles extends ServedShow {
  /** Viewers play it in a loop, so every file is in the page cache. */
  static final int SEGMENTS = 8;

  private final List<SegmentIndex> indexes = new ArrayList<>();
  private final List<Wanted> basePacks = new ArrayList<>();

  TileFiles(Path scratch, Path root) throws IOException {
    Path shows = scratch.resolve("shows");
    Digest id = new Publisher(shows).publish("bench", 1, SEGMENTS, 1, _ -> {}).id();
    ShowFolder show = new FolderStorage(shows).folder(id);
    for (int segment = 0; segment < SEGMENTS; segment++) {
      SegmentIndex index = show.readIndex(segment);
      indexes.add(index);
      Files.createDirectories(root.resolve(Integer.toString(segment)));
      for (int level = 0; level < LEVELS; level++) {
        byte[] pack = Files.readAllBytes(show.pack(segment, level));
        if (level == BASE_LEVEL) {
          basePacks.add(new Wanted(segment + "/base", "", Digest.of(pack)));
          Files.write(root.resolve(basePacks.getLast().path()), pack);
        }
        for (int tile = 0; tile < TILES; tile++) {
          int offset = index.offset(tile, level);
          byte[] bytes = Arrays.copyOfRange(pack, offset, offset + index.size(tile, level));
          Files.write(root.resolve(tile(segment, tile, level).path()), bytes);
        }
      }
    }
  }

  @Override
  SegmentIndex index(int segment) {
    return indexes.get(segment);
  }

  @Override
  Wanted basePack(int segment) {
    return basePacks.get(segment);
  }

  @Override
  Wanted tile(int segment, int tile, int level) {
    SegmentIndex index = indexes.get(segment);
    return new Wanted(segment + "/" + level + "-" + tile, "", index.tileDigest(tile, level));
  }
}
