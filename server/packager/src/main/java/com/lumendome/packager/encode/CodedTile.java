package com.lumendome.packager.encode;

import com.lumendome.media.Digest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.SegmentFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One tile at one level, with its measured quality. */
public record CodedTile(ByteBuffer bytes, double psnrDb) {
  public SegmentIndex.Entry entry() {
    return new SegmentIndex.Entry(bytes.remaining(), psnrDb, Digest.of(bytes));
  }

  /** Writes a segment of these tiles, which are given level by level. */
  public static void write(List<CodedTile> tiles, SegmentFiles segment) throws IOException {
    segment.write(
        tiles.stream().map(CodedTile::bytes).toList(),
        new SegmentIndex(tiles.stream().map(CodedTile::entry).toList()));
  }
}
