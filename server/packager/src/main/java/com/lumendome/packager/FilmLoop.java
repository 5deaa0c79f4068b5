package com.lumendome.packager;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.encode.BasePicture;
import com.lumendome.packager.encode.CodedTile;
import com.lumendome.packager.encode.SoundTrack;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills a show by repeating its first segments. The pictures are copied, and the sound is one
 * stream over the whole show.
 *
 * @param encoded how many segments the film gave
 * @param sound the {@link SoundTrack#looped} tracks; with none, segments are copied as they are
 */
record FilmLoop(ShowFolder folder, int frameRate, int encoded, List<SoundTrack> sound) {
  void fill(int seconds) throws IOException {
    // The film's own come first: their last packet leads into the repeat, and the rest read them.
    write(sound.isEmpty() ? encoded : 0, encoded);
    write(encoded, seconds);
  }

  private void write(int from, int until) throws IOException {
    EachSegment.map(until - from, _ -> {}, i -> write(from + i));
  }

  private int write(int segment) throws IOException {
    SegmentFiles files = new SegmentFiles(folder, segment);
    int source = segment % encoded;
    if (sound.isEmpty()) {
      files.copyFrom(folder, source);
      return segment;
    }
    SegmentIndex index = folder.readIndex(source);
    List<CodedTile> tiles =
        new ArrayList<>(
            BasePicture.cut(
                withItsSound(pack(source, BASE_LEVEL), segment),
                tile -> Grid.psnrDb(index.mse(tile, BASE_LEVEL))));
    for (int level = BASE_LEVEL + 1; level < LEVELS; level++) {
      ByteBuffer pack = pack(source, level);
      for (int tile = 0; tile < TILES; tile++) {
        ByteBuffer bytes = pack.slice(index.offset(tile, level), index.size(tile, level));
        tiles.add(new CodedTile(bytes, Grid.psnrDb(index.mse(tile, level))));
      }
    }
    CodedTile.write(tiles, files);
    return segment;
  }

  /** Filler stays, since the picture has taken its room, but for the packet before a repeat. */
  private byte[] withItsSound(ByteBuffer base, int segment) throws IOException {
    int packets = VideoFormat.SOUND_PACKETS_A_SEGMENT;
    List<ByteBuffer> chunks = Chunks.split(base, frameRate + sound.size() * packets);
    int at = frameRate;
    for (SoundTrack track : sound) {
      List<ByteBuffer> own = track.packets(segment);
      for (int packet = 0; packet < packets; packet++, at++) {
        boolean leadsOn = packet == packets - 1 && (segment + 1) % encoded == 0;
        if (leadsOn || !SoundTrack.isFiller(chunks.get(at))) {
          chunks.set(at, own.get(packet));
        }
      }
    }
    return Chunks.join(chunks);
  }

  private ByteBuffer pack(int segment, int level) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(folder.pack(segment, level)));
  }
}
