package com.lumendome.packager.correct;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Chunks;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads the show that is being corrected, and checks whatever a new digest is to vouch for. */
public record SourceShow(StoredCopy copy, Catalog catalog) {
  public static SourceShow of(StoredCopy copy) throws IOException {
    return new SourceShow(copy, copy.catalog());
  }

  public Manifest manifest() {
    return catalog.manifest();
  }

  public VideoFormat video() {
    VideoFormat video = manifest().video();
    if (video == null) {
      throw new BadInputException("a synthetic show has no sound");
    }
    return video;
  }

  SegmentIndex index(int segment) throws IOException {
    SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(copy.read(segment + "/index")));
    require(index.digest().equals(catalog.indexDigest(segment)), segment);
    return index;
  }

  ByteBuffer base(int segment, SegmentIndex index) throws IOException {
    ByteBuffer pack = ByteBuffer.wrap(copy.read(segment + "/0.pack"));
    require(pack.capacity() == index.packBytes(Grid.BASE_LEVEL), segment);
    for (int tile = 0; tile < Grid.TILES; tile++) {
      ByteBuffer bytes =
          pack.slice(index.offset(tile, Grid.BASE_LEVEL), index.size(tile, Grid.BASE_LEVEL));
      require(Digest.of(bytes).equals(index.tileDigest(tile, Grid.BASE_LEVEL)), segment);
    }
    return pack;
  }

  /** How many stereo streams it has: none, one, or two for ambisonics. */
  int mixes() throws IOException {
    if (manifest().video() == null || !video().sound()) {
      return 0;
    }
    return Chunks.goOnAfter(base(0, index(0)), video().frameRate() + video().soundPackets())
        ? 2
        : 1;
  }

  List<ByteBuffer> packets(int segment, int mix) throws IOException {
    int from = video().frameRate() + mix * video().soundPackets();
    int until = from + video().soundPackets();
    return Chunks.split(base(segment, index(segment)), until).subList(from, until);
  }

  private void require(boolean intact, int segment) throws IOException {
    if (!intact) {
      throw new IOException(
          "segment %d of show %s is damaged; repair that show first"
              .formatted(segment, copy.folder()));
    }
  }
}
