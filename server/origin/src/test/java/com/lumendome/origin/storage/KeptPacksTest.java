package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.ShowStorage.Span;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder stands in for the bucket. A file that is served after its deletion has been kept. */
class KeptPacksTest {
  private static final int ASKS = KeptPacks.ASKS_TO_KEEP;

  @TempDir Path bucket;
  private String show;
  private KeptPacks packs;
  private long nowUs;

  @BeforeEach
  void publish() throws IOException {
    show = new Publisher(bucket).publish("encore", 1, 3, 0.01, _ -> {}).id().toString();
    packs = keeping(KeptPacks.USUAL_LIMIT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0/3.pack", "1/0.pack", "1/index"})
  void whatManyAskForIsServedWithoutTheBucket(String name) throws IOException {
    byte[] right = Files.readAllBytes(file(name));
    ask(name, ASKS);
    Files.delete(file(name));

    assertThat(read(name, 7, 20)).isEqualTo(Arrays.copyOfRange(right, 7, 27));
    OpenRange open = packs.open(show + "/" + name, "bytes=5-");
    try (InputStream bytes = Channels.newInputStream(open.bytes())) {
      assertThat(bytes.readAllBytes()).isEqualTo(Arrays.copyOfRange(right, 5, right.length));
    }
    assertThat(open.range().total()).isEqualTo(right.length);
    assertThatThrownBy(() -> read(name, right.length - 1, 2)).isInstanceOf(EOFException.class);
  }

  @Test
  void whatLoneViewersAskForIsNotKept() throws IOException {
    ask("0/3.pack", ASKS - 1);
    nowUs += KeptPacks.COUNTING_US;
    ask("0/3.pack", ASKS - 1);

    assertThat(isKept("0/3.pack")).isFalse();
  }

  @Test
  void aRepairOfAPackCountsAtOnce() throws IOException {
    byte[] right = Files.readAllBytes(file("0/3.pack"));
    byte[] damaged = right.clone();
    damaged[right.length - 1] ^= 1;
    Files.write(file("0/3.pack"), damaged);
    ask("0/3.pack", ASKS);

    Files.write(file("0/3.pack"), right);

    assertThat(read("0/3.pack", 0, right.length)).isEqualTo(right);
  }

  @Test
  void anotherSegmentsFilesAreNotKeptThoughTheyMatchEachOther() throws IOException {
    for (String name : List.of("/index", "/3.pack")) {
      Files.copy(file("1" + name), file("0" + name), StandardCopyOption.REPLACE_EXISTING);
    }
    ask("0/3.pack", ASKS);

    assertThat(isKept("0/3.pack")).isFalse();
  }

  @Test
  void atItsLimitItDropsWhatWasAskedForLongestAgo() throws IOException {
    packs = keeping(2 * Files.size(file("0/index")));
    ask("0/index", ASKS);
    ask("1/index", ASKS);
    ask("0/index", 1);
    ask("2/index", ASKS);

    assertThat(List.of(isKept("0/index"), isKept("1/index"), isKept("2/index")))
        .containsExactly(true, false, true);
  }

  private KeptPacks keeping(long limitBytes) {
    return new KeptPacks(new FolderStorage(bucket), limitBytes, Runnable::run, () -> nowUs);
  }

  private boolean isKept(String name) throws IOException {
    Files.delete(file(name));
    try {
      read(name, 0, 1);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private void ask(String name, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      read(name, i, 1);
    }
  }

  private byte[] read(String name, int offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    packs.read(List.of(new Span(show + "/" + name, offset, length)), bytes);
    return bytes.array();
  }

  private Path file(String name) {
    return bucket.resolve(show).resolve(name);
  }
}
