package com.lumendome.edge.cache;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.edge.cache.machine.port.FeedingFleet;
import com.lumendome.edge.cache.machine.port.FleetEdge;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A small show's files. A tile's size depends only on its position and level. */
public final class TestShow {
  /** The site s2 is then asked only as a last resort. */
  public static final FeedingFleet BESIDE_A_SITE_THAT_OWNS_NOTHING =
      new FeedingFleet(
          new FleetEdge("s1", "s1", "r", 1e6), true, List.of(new FleetEdge("s2", "s2", "r", 1e-9)));

  public final Digest id;
  public final Map<String, byte[]> files = new HashMap<>();
  public final List<SegmentIndex> indexes = new ArrayList<>();

  public TestShow(long seed, int segments) {
    Random random = new Random(seed);
    for (int segment = 0; segment < segments; segment++) {
      List<SegmentIndex.Entry> entries = new ArrayList<>();
      for (int level = 0; level < LEVELS; level++) {
        ByteArrayOutputStream pack = new ByteArrayOutputStream();
        for (int tile = 0; tile < TILES; tile++) {
          byte[] bytes = new byte[(level + 1) * 100 + tile];
          random.nextBytes(bytes);
          pack.writeBytes(bytes);
          entries.add(new SegmentIndex.Entry(bytes.length, 30 + 3 * level, Digest.of(bytes)));
        }
        files.put(segment + "/" + level + ".pack", pack.toByteArray());
      }
      indexes.add(new SegmentIndex(entries));
      files.put(segment + "/index", indexes.getLast().encode());
    }
    Catalog catalog =
        Catalog.of("encore", 0.01, indexes.stream().map(SegmentIndex::digest).toList());
    files.put("catalog", catalog.encode());
    files.put("manifest", catalog.manifest().encode());
    id = catalog.manifest().id();
  }

  public Payload piece(int segment, int piece) {
    SegmentIndex index = indexes.get(segment);
    byte[] pack = files.get(segment + "/" + Pieces.level(piece) + ".pack");
    return new Bytes(ByteBuffer.wrap(pack))
        .slice(Pieces.offset(index, piece), Pieces.size(index, piece));
  }
}
