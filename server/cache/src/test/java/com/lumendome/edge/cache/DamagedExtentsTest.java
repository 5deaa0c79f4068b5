package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Extent;
import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever happens to the files, a read gives the right bytes or fails, and a write mends it. */
class DamagedExtentsTest {
  private static final TestShow SHOW = new TestShow(1, 33);
  private static final int PAGE_BYTES = 4_096;

  @TempDir Path root;

  @Test
  void filesThatNoReleaseReadsAnyMoreGoAtTheFirstLook(@TempDir Path root) throws IOException {
    CachedShowFolder show = new CacheFolder(root).of(Digest.parse("1e".repeat(32)));
    Files.createDirectories(show.path());
    for (String name : List.of("0.segment", "17.segment", "notes.segment")) {
      Files.writeString(show.path().resolve(name), "bytes");
    }

    assertThat(show.list()).isEmpty();
    assertThat(CachedShowFolder.names(show.path())).containsExactly("notes.segment");
  }

  @Test
  void aFlippedBitCostsOnePiece() throws IOException {
    Random random = new Random(1);
    write(0, Pieces.ALL);
    byte[] whole = Files.readAllBytes(file("0.sharp"));
    int rowBytes = (Pieces.IN_SEGMENT - 1) * ExtentFile.ENTRY_BYTES;
    for (int round = 0; round < 50; round++) {
      int inRow = random.nextInt(rowBytes);
      int inTiles =
          random.nextInt(ExtentName.SEGMENTS * rowBytes, whole.length - ExtentFile.HEADER_BYTES);
      byte[] bytes = whole.clone();
      bytes[ExtentFile.HEADER_BYTES + (round % 2 == 0 ? inRow : inTiles)] ^=
          (byte) (1 << random.nextInt(8));
      Files.write(file("0.sharp"), bytes);

      assertThat(rightPieces(0)).isEqualTo(Pieces.IN_SEGMENT - 1);
      assertMended(0);
    }
  }

  @Test
  void aPowerCutThatKeepsAnyPagesAndAnyLengthGivesNoWrongPiece() throws IOException {
    Random random = new Random(1);
    write(0, Pieces.upTo(2));
    Map<Path, byte[]> synced = extents();
    write(0, Pieces.ALL);
    write(1, Pieces.ALL);
    Map<Path, byte[]> written = extents();
    for (int cut = 0; cut < 30; cut++) {
      for (Map.Entry<Path, byte[]> extent : written.entrySet()) {
        byte[] before = Objects.requireNonNull(synced.get(extent.getKey()));
        byte[] after = extent.getValue();
        byte[] left = Arrays.copyOf(before, random.nextInt(before.length, after.length + 1));
        for (int at = 0; at < left.length; at += PAGE_BYTES) {
          if (random.nextBoolean()) {
            System.arraycopy(after, at, left, at, Math.min(PAGE_BYTES, left.length - at));
          }
        }
        Files.write(extent.getKey(), left);
      }

      assertThat(rightPieces(0)).isGreaterThanOrEqualTo(Pieces.upTo(2).numbers().length);
      assertThat(rightPieces(1)).isLessThan(Pieces.IN_SEGMENT);
      assertMended(0);
      assertMended(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.sharp, 1", "0.base, 1", "0.sharp, 5000"})
  void aFileThatHasLostItsEndCountsAsFullNoMoreThoughItGrowsAgain(String name, int lostBytes)
      throws IOException {
    write(0, Pieces.ALL);
    write(1, Pieces.ALL);
    byte[] whole = Files.readAllBytes(file(name));

    Files.write(file(name), Arrays.copyOf(whole, whole.length - lostBytes));
    assertThat(ExtentFile.filled(file(name))).isZero();

    write(2, Pieces.ALL);
    assertThat(ExtentFile.filled(file(name))).isEqualTo(0b100);
    assertMended(1);
    assertThat(ExtentFile.filled(file(name))).isEqualTo(0b110);
  }

  @Test
  void aFileOfTheLastReleaseIsBelievedAndGetsItsLengthAtTheNextCheck() throws IOException {
    write(0, Pieces.ALL);
    write(1, Pieces.ALL);
    byte[] noted = Files.readAllBytes(file("0.sharp"));
    Files.write(file("0.sharp"), ByteBuffer.wrap(noted.clone()).putInt(0x4c445831).array());
    assertThat(ExtentFile.filled(file("0.sharp"))).isEqualTo(0b11);

    assertMended(0);

    assertThat(file("0.sharp")).hasBinaryContent(noted);
  }

  @Test
  void intactExtentsUnderAnotherNameGiveNothing() throws IOException {
    write(0, Pieces.ALL);
    Files.move(file("0.base"), file("1.base"));
    Files.move(file("0.sharp"), file("1.sharp"));

    assertThat(rightPieces(32)).isZero();
    assertMended(32);
  }

  @Test
  void anIndexWithAnyByteWrongOrMissingIsNotUsed() throws IOException {
    ExtentIndexFile index = new CacheFolder(root).index();
    List<Extent> extents = write(0, Pieces.ALL).extents();
    index.save(extents);
    assertThat(index.load()).isEqualTo(extents);
    byte[] whole = Files.readAllBytes(index.path());

    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 4;
      for (byte[] bytes : List.of(flipped, Arrays.copyOf(whole, at))) {
        Files.write(index.path(), bytes);
        assertThat(index.load()).isEmpty();
      }
    }
  }

  private void assertMended(int segment) throws IOException {
    write(segment, Pieces.ALL);
    assertThat(rightPieces(segment)).isEqualTo(Pieces.IN_SEGMENT);
    Answer.Head head = new CacheFolder(root).readHead(new SegmentKey(SHOW.id, segment), true);
    assertThat(head.index().encode()).isEqualTo(SHOW.indexes.get(segment).encode());
  }

  /** Fails if a read gives a wrong one. */
  private int rightPieces(int segment) throws IOException {
    int right = Pieces.IN_SEGMENT;
    for (int piece : Pieces.ALL.numbers()) {
      try {
        assertThat(new CacheFolder(root).read(wanted(segment, new Pieces(piece))))
            .isEqualTo(new Answer.Tiles(List.of(SHOW.piece(segment, piece))));
      } catch (NoSuchFileException | BadInputException refused) {
        right--;
      }
    }
    return right;
  }

  private Answer.Written write(int segment, Pieces which) throws IOException {
    List<Payload> pieces =
        Arrays.stream(which.numbers()).mapToObj(piece -> SHOW.piece(segment, piece)).toList();
    return new CacheFolder(root).write(wanted(segment, which), pieces);
  }

  private static Wanted.Tiles wanted(int segment, Pieces which) {
    return new Wanted.Tiles(SHOW.id, segment, SHOW.indexes.get(segment), which);
  }

  private Map<Path, byte[]> extents() throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    for (String name : List.of("0.base", "0.sharp")) {
      files.put(file(name), Files.readAllBytes(file(name)));
    }
    return files;
  }

  private Path file(String name) {
    return root.resolve(SHOW.id + "/" + name);
  }
}
