package com.lumendome.traces.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.RestartWitness.Mark;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldStoreWitnessTest {
  private static final Path STORE = Path.of("/data/traces1");

  @TempDir Path home;

  @Test
  void aNoteVouchesOnce() throws IOException {
    note(40, Duration.ZERO);
    assertThat(OldStoreWitness.spend(home, STORE)).contains(new Mark(7, 40));
    assertThat(OldStoreWitness.spend(home, STORE)).isEmpty();
  }

  @Test
  void anOldOrEmptyNoteVouchesForNothing() throws IOException {
    note(40, Duration.ofMinutes(6));
    assertThat(OldStoreWitness.spend(home, STORE)).isEmpty();
    note(-1, Duration.ZERO);
    assertThat(OldStoreWitness.spend(home, STORE)).isEmpty();
  }

  private void note(long entries, Duration age) throws IOException {
    ByteBuffer note = ByteBuffer.allocate(24);
    note.putLong(7).putLong(entries).putLong(System.nanoTime() - age.toNanos());
    Files.write(home.resolve(Digest.of(STORE.toString().getBytes(UTF_8)).toString()), note.array());
  }
}
