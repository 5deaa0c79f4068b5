package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.check.record.BadRecordException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckerTest extends GoodRecord {

  private void assertRefused(String words) {
    assertThatThrownBy(() -> Checker.check(List.of(dir)))
        .isInstanceOf(BadRecordException.class)
        .hasMessageContaining(words);
  }

  @Test
  void acceptsAGoodRecordAndCountsWhatItChecked() {
    assertThat(check().summary())
        .isEqualTo(
            """
      promise             checked  violations   excused  undecided
      tile_bytes                6           0         0          0
      order                     5           0         0          0
      link_capacity             6           0         0          0
      one_site                  2           0         0          0
      base_deadline             5           0         0          0
      traces                    1           0         0          0
      resume                    1           0         0          0
      Every promise held.
      """);
  }

  @Test
  void mergesTheFoldersOfSeveralMachines() throws IOException {
    Verdict together = check();
    Path other = Files.createDirectories(dir.resolve("other/record"));
    Files.move(dir.resolve("record/s2.site"), other.resolve("s2.site"));
    assertThat(Checker.check(List.of(other.getParent(), dir))).isEqualTo(together);
  }

  @Test
  void readsWindowsLineEnds() throws IOException {
    Verdict clean = check();
    for (String name : files.keySet()) {
      Path file = dir.resolve("record/" + name);
      Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));
    }
    assertThat(Checker.check(List.of(dir))).isEqualTo(clean);
  }

  @Test
  void judgesInterleavedPlayersAcrossManySlices() throws IOException {
    FleetRecord.write(dir, 400, 3, 20);
    Verdict verdict = Checker.check(List.of(dir));
    assertThat(verdict.proven()).as(verdict.summary()).isTrue();
    assertThat(verdict.promises().get("order").checked()).isEqualTo(400 * 20);
    assertThat(verdict.promises().get("one_site").checked())
        .isEqualTo(400 * 20 * FleetRecord.GRANTS_A_SECOND);
  }

  @Test
  void refusesAFolderWithNoRecord() {
    assertRefused("it has no 'record' folder");
  }

  @ParameterizedTest
  @CsvSource({
    "run.txt, run.txt is missing",
    "crowd.viewers, counts 1 players",
    "s2.site, crowd.viewers:21: no *.site file holds the log of s2/b2",
    "t3.store, reads t3 back"
  })
  void refusesAMissingFile(String file, String words) {
    files.remove(file);
    write();
    assertRefused(words);
  }

  @ParameterizedTest
  @CsvSource({
    "run.txt, empty",
    "crowd.viewers, empty",
    "s2.site, no *.site file",
    "t1.store, empty"
  })
  void refusesAnEmptyFile(String file, String words) throws IOException {
    Files.writeString(write().resolve("record/" + file), "");
    assertRefused(words);
  }

  @ParameterizedTest
  @CsvSource({"manifest", "0/index", "0/3.pack"})
  void refusesAMissingOrShortFileOfTheOrigins(String name) throws IOException {
    Path file = write().resolve("shows/" + SHOW.id()).resolve(name);
    Files.writeString(file, "stump of a file");
    assertRefused(file + ": ");
    Files.delete(file);
    assertRefused("missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
    run.txt       | players 1          | players 0          | no players
    run.txt       | crash s1           | melt s1            | run.txt:10: 'melt' is not a fault
    run.txt       | byte_scale 1       | byte_scale NaN     | run.txt:3: expected a number
    run.txt       | site s2            | site s9            | lists no site s2
    crowd.viewers | flow 0.07s 0       | flw 0.07s 0        | crowd.viewers:8: no line starts with 'flw'
    crowd.viewers | flow 0.07s 0       | flow 0.07s         | crowd.viewers:8: expected a whole number
    crowd.viewers | flow 0.07s 0       | flow 0.07s 0 0     | crowd.viewers:8: the line has too many fields
    crowd.viewers | flow 0.07s 0       | flow 0.07s 5       | connection 5 was never dialed
    crowd.viewers | flow 0.07s         | flow 9999999999999999999 | at most 18 digits
    crowd.viewers | bid 1.9s 0 1       | bid 1.9s 0 2       | echoes bid 1
    crowd.viewers | base(0)            | 12ab               | a digest of 16 hex digits
    crowd.viewers | leave 6.9s         | close 6.9s 1       | ann has no 'leave' line
    crowd.viewers | clock 0s 1000s     | link 0s 50         | ann has no 'clock' line
    crowd.viewers | start 0s 2s 0s     | link 0s 50         | begin with one 'start'
    crowd.viewers | play 5s            | play 3s            | in order of time
    crowd.viewers | player ann         | player a@n         | '@' only starts a block
    s1.site       | grant 8            | grant 7            | s1.site:5: grant numbers must ascend
    s1.site       | 51.925s 7500       | 51.9s 7500         | a tick ends after it begins
    s2.site       | end                | tick 75s 76s 0     | the log has no 'end'
    t2.store      | store t2           | store t1           | also reads t1 back
    """)
  void refusesAMalformedLine(String file, String from, String to, String words) {
    change(file, from, to);
    write();
    assertRefused(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"run.txt", "crowd.viewers", "s2.site", "t1.store"})
  void refusesAFileCutShortAnywhere(String name) throws IOException {
    Path file = write().resolve("record/" + name);
    String whole = Files.readString(file);
    for (int length = 0; length < whole.length(); length++) {
      Files.writeString(file, whole.substring(0, length));
      assertRefused("");
    }
  }

  @Test
  void anyOneDamagedByteGivesAVerdictOrAClearError() throws IOException {
    write();
    int refused = 0;
    for (String name : files.keySet()) {
      Path file = dir.resolve("record/" + name);
      byte[] whole = Files.readAllBytes(file);
      for (int at = 0; at < whole.length; at++) {
        byte[] damaged = whole.clone();
        damaged[at] = new byte[] {'9', '-', ' ', '\n', '@', 0, -1}[at % 7];
        Files.write(file, damaged);
        try {
          Checker.check(List.of(dir));
        } catch (BadRecordException e) {
          refused++;
        }
      }
      Files.write(file, whole);
    }
    assertThat(refused).isGreaterThan(1000);
  }
}
