package com.lumendome.origin.publishing;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublisherTest {
  @TempDir Path shows;

  @Test
  void everyTileIsVouchedForAndNoTwoAreAlike() throws IOException {
    List<Digest> tiles = new ArrayList<>(checkedTiles(publish("encore", 1)));
    tiles.addAll(checkedTiles(publish("encore", 2)));
    tiles.addAll(checkedTiles(publish("opener", 1)));
    tiles.addAll(checkedTiles(new Publisher(shows).publish("tiny", 1, 3, 1e-6, _ -> {})));
    assertThat(tiles).hasSize(4 * 3 * LEVELS * TILES).doesNotHaveDuplicates();
  }

  @Test
  void aFullSizeSegmentIsRightAndCannotBeCompressed() throws IOException {
    Manifest manifest = new Publisher(shows).publish("encore", 1, 1, 1, _ -> {});
    assertThat(checkedTiles(manifest)).hasSize(LEVELS * TILES);
    byte[] pack = Files.readAllBytes(folder(manifest).pack(0, 3));
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(pack);
      deflater.finish();
      assertThat(deflater.deflate(new byte[2 * pack.length])).isGreaterThanOrEqualTo(pack.length);
    }
  }

  @Test
  void twoMachinesPublishTheSameShow(@TempDir Path other) throws IOException {
    assertThat(new Publisher(other).publish("encore", 1, 3, 0.01, _ -> {}))
        .isEqualTo(publish("encore", 1));
  }

  @Test
  void aTitleMeansItsLatestVersionAndOlderOnesStay() throws IOException {
    String first = publish("../encore <b>", 1).id().toString();
    String second = publish("../encore <b>", 2).id().toString();
    assertThat(idOf("../encore <b>")).isEqualTo(second);
    assertThat(idOf(first)).isEqualTo(first);
    publish("../encore <b>", 1);
    assertThat(idOf("../encore <b>")).isEqualTo(first);
  }

  @Test
  void publishingAgainRewritesOnlyWhatIsDamaged() throws IOException {
    Manifest manifest = publish("encore", 1);
    List<Digest> tiles = checkedTiles(manifest);
    ShowFolder folder = folder(manifest);
    Object untouched = Files.getAttribute(folder.pack(2, 5), "unix:ctime");
    byte[] rotten = Files.readAllBytes(folder.pack(0, 4));
    rotten[rotten.length - 1] ^= 1;
    Files.write(folder.pack(0, 4), rotten);
    Files.delete(folder.index(1));

    assertThat(publish("encore", 1)).isEqualTo(manifest);
    assertThat(checkedTiles(manifest)).isEqualTo(tiles);
    assertThat(Files.getAttribute(folder.pack(2, 5), "unix:ctime")).isEqualTo(untouched);

    Files.write(folder.manifest(), new byte[3]);
    assertThatThrownBy(() -> describe(manifest.id())).isInstanceOf(BadInputException.class);
    assertThat(checkedTiles(publish("encore", 1))).isEqualTo(tiles);
  }

  @Test
  void aPublishThatFailsLeavesNothing() {
    assertThatThrownBy(
            () ->
                new Publisher(shows)
                    .publish(
                        "encore",
                        1,
                        30,
                        0.01,
                        _ -> {
                          throw new IllegalStateException("stopped");
                        }))
        .hasMessage("stopped");
    assertThat(shows.toFile().list()).containsExactly(".lock");
  }

  @Test
  void whatAKilledPublishLeftIsCleared() throws IOException {
    Files.write(Files.createDirectories(shows.resolve(".draft/99")).resolve("5.pack"), new byte[9]);
    Manifest manifest = publish("encore", 1);
    assertThat(shows.toFile().list())
        .containsExactlyInAnyOrder(".lock", ".unpublished", manifest.id().toString());
    assertThat(folder(manifest).segment(99)).doesNotExist();
  }

  @Test
  void aShowThatCannotFitIsRefusedBeforeItIsBegun() throws IOException {
    assumeTrue(
        Files.getFileStore(shows).getUsableSpace() < Publisher.diskBytes(Manifest.MAX_SEGMENTS, 1),
        "this disk has room for the longest show");
    assertThatThrownBy(
            () -> new Publisher(shows).publish("day", 1, Manifest.MAX_SEGMENTS, 1, _ -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageMatching("the show needs 1550.\\d GB, and .* GB free");
  }

  private Manifest publish(String title, long seed) throws IOException {
    return new Publisher(shows).publish(title, seed, 3, 0.01, _ -> {});
  }

  private String idOf(String idOrTitle) throws IOException {
    List<FolderStorage.Show> all = new ArrayList<>();
    for (Digest id : FolderStorage.ids(new FolderStorage(shows))) {
      all.add(describe(id));
    }
    all.sort(Comparator.comparing(FolderStorage.Show::published).reversed());
    return FolderStorage.find(all, idOrTitle).orElseThrow().id();
  }

  private FolderStorage.Show describe(Digest id) throws IOException {
    StoredCopy copy = new StoredCopy(new FolderStorage(shows), id.toString());
    return new FolderStorage.Show(
        id.toString(), copy.manifest().title(), 0, 0, copy.date().orElseThrow(), null);
  }

  private ShowFolder folder(Manifest manifest) {
    return new FolderStorage(shows).folder(manifest.id());
  }

  /** Follows the chain from the manifest down to each tile's bytes. */
  private List<Digest> checkedTiles(Manifest manifest) throws IOException {
    ShowFolder folder = folder(manifest);
    Catalog catalog = folder.readCatalog();
    assertThat(catalog.manifest()).isEqualTo(manifest);
    List<Digest> tiles = new ArrayList<>();
    for (int segment = 0; segment < manifest.segments(); segment++) {
      SegmentIndex index = folder.readIndex(segment);
      assertThat(index.digest()).isEqualTo(catalog.indexDigest(segment));
      for (int level = 0; level < LEVELS; level++) {
        byte[] pack = Files.readAllBytes(folder.pack(segment, level));
        assertThat(pack.length).isEqualTo(index.packBytes(level));
        for (int tile = 0; tile < TILES; tile++) {
          tiles.add(
              Digest.of(ByteBuffer.wrap(pack, index.offset(tile, level), index.size(tile, level))));
          assertThat(tiles.getLast()).isEqualTo(index.tileDigest(tile, level));
        }
      }
    }
    return tiles;
  }
}
