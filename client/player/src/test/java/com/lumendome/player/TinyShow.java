package com.lumendome.player;

import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A show of 40 segments whose tiles are four bytes: version, segment, position and level. */
public final class TinyShow {
  public static final int SEGMENTS = 40;
  private static final int TILE_BYTES = 4;

  public final Catalog catalog;
  private final int version;
  private final List<SegmentIndex> indexes;

  public TinyShow(int version) {
    this.version = version;
    indexes = IntStream.range(0, SEGMENTS).mapToObj(this::index).toList();
    catalog = Catalog.of("encore", 1, indexes.stream().map(SegmentIndex::digest).toList());
  }

  /** As a film with these GOPs. */
  TinyShow(BaseGops gops) {
    version = 1;
    indexes = IntStream.range(0, SEGMENTS).mapToObj(this::index).toList();
    VideoFormat format =
        new VideoFormat(30, false, Collections.nCopies(6, 192), Collections.nCopies(6, 1), 1);
    catalog =
        Catalog.of(
            "encore", format.with(gops), indexes.stream().map(SegmentIndex::digest).toList());
  }

  Digest id() {
    return catalog.manifest().id();
  }

  Bytes tile(int segment, int tile, int level) {
    return new Bytes(
        ByteBuffer.wrap(new byte[] {(byte) version, (byte) segment, (byte) tile, (byte) level}));
  }

  public SegmentHead head(int segment) {
    int[] sizes = new int[Grid.TILES];
    Arrays.fill(sizes, TILE_BYTES);
    return new SegmentHead(segment, indexes.get(segment).seals(), catalog.proof(segment), sizes);
  }

  public BasePiece base(int segment) {
    ByteBuffer pack = ByteBuffer.allocate(Grid.TILES * TILE_BYTES);
    IntStream.range(0, Grid.TILES).forEach(tile -> pack.put(tile(segment, tile, 0).buffer()));
    return new BasePiece(segment, 0, new Bytes(pack.flip()));
  }

  public TilePiece sharp(int segment, int tile, int level) {
    List<Digest> proof = indexes.get(segment).proof(tile, level);
    return new TilePiece(1, segment, tile, level, TILE_BYTES, 0, proof, tile(segment, tile, level));
  }

  private SegmentIndex index(int segment) {
    List<SegmentIndex.Entry> entries = new ArrayList<>();
    for (int level = 0; level < Grid.LEVELS; level++) {
      for (int tile = 0; tile < Grid.TILES; tile++) {
        entries.add(
            new SegmentIndex.Entry(TILE_BYTES, 30 + level, tile(segment, tile, level).digest()));
      }
    }
    return new SegmentIndex(entries);
  }
}
