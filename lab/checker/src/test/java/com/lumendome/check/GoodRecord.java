package com.lumendome.check;

import static java.lang.Integer.parseInt;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;

/**
 * A record in which every promise holds, for tests to spoil. A viewer plays from s1, which crashes
 * at 3 s, and goes on from s2. The run clock is 1,000 s ahead of the viewer's, s1's 50 s and s2's
 * 70 s. In the text, {@code 1.5s} stands for 1500000, and {@code base(2)} and {@code tile(2,30,3)}
 * for the right digests.
 */
abstract class GoodRecord {
  static final TinyShow SHOW = new TinyShow(9);

  @TempDir Path dir;
  TinyShow show = SHOW;

  final Map<String, String> files =
      new HashMap<>(
          Map.of(
              "run.txt",
              """
              mode run
              byte_scale 1
              shows shows
              players 1
              site s1 10 s2
              site s2 10 s1
              origins o1 o2
              stores t1 t2 t3
              fault 1003s crash s1
              end
              """,
              "crowd.viewers",
              """
              @ ann
              player ann SHOW 50 20 crowd
              clock 0s 1000s
              start 0s 2s 0s
              dial 0s 0 s1
              welcome 0.06s 0 s1 a1
              flow 0.07s 0
              base 0.1s 0 0
              base 0.2s 0 1
              base 0.3s 0 2
              bid 1.9s 0 1
              beat 1.93s 0 51.92s 1 51.91s
              grant 1.93s 0 7 51.9s 51.925s 20000
              piece 1.94s 0 7 20000
              play 2s 0 0s base(0)
              show 2s 0 30 3 tile(0,30,3)
              @ ann
              play 3.01s 1 1.01s base(1)
              dial 3.6s 1 s2
              welcome 3.7s 1 s2 b2
              flow 3.71s 1
              close 3.71s 0
              base 3.8s 1 3
              base 3.9s 1 4
              play 4s 2 2s base(2)
              bid 4.5s 1 1
              beat 4.53s 1 74.52s 1 74.51s
              grant 4.53s 1 1 74.5s 74.525s 10000
              piece 4.54s 1 1 10000
              play 5s 3 3s base(3)
              saved 5.5s 00000000000000aa
              play 6s 4 4s base(4)
              leave 6.9s
              """,
              "s1.site",
              """
              site s1 a1
              tick 51.9s 51.925s 7500
              grant 7 ann 20000
              grant 8 bob 1000
              """,
              "s2.site",
              """
              site s2 b2
              tick 74.5s 74.525s 7500
              grant 1 ann 10000
              end
              """,
              "t1.store",
              "store t1\nchunk SHOW ann 00000000000000aa\nend\n",
              "t2.store",
              "store t2\nchunk SHOW ann 00000000000000aa\nend\n",
              "t3.store",
              "store t3\nend\n"));

  /** Replaces the first occurrence, which must exist. */
  void change(String file, String from, String to) {
    String text = files.get(file);
    assertThat(text).contains(from);
    int at = text.indexOf(from);
    files.put(file, text.substring(0, at) + to + text.substring(at + from.length()));
  }

  void viewer(String from, String to) {
    change("crowd.viewers", from, to);
  }

  /** Replaces the viewer's lines from {@code from} to the end. */
  void viewerEnds(String from, String lines) {
    String text = files.get("crowd.viewers");
    viewer(text.substring(text.indexOf(from)), lines);
  }

  void fault(String line) {
    change("run.txt", "end\n", "fault " + line + "\nend\n");
  }

  Path write() {
    try {
      show.write(dir.resolve("shows"));
      Path record = Files.createDirectories(dir.resolve("record"));
      for (Map.Entry<String, String> file : files.entrySet()) {
        Files.writeString(
            record.resolve(file.getKey()), "lumen-record 1\n" + expand(file.getValue()));
      }
      return dir;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Verdict check() {
    return Checker.check(List.of(write()));
  }

  Tally tally(String promise) {
    return check().promises().get(promise);
  }

  void assertBroken(String promise, String words) {
    Verdict verdict = check();
    assertThat(verdict.held()).isFalse();
    assertThat(verdict.promises().get(promise).examples())
        .as(verdict.summary())
        .anyMatch(example -> example.startsWith("broken") && example.contains(words));
  }

  /** No promise is broken, and this one needed that many excuses. */
  void assertHeld(String promise, long excused) {
    Verdict verdict = check();
    assertThat(verdict.proven()).as(verdict.summary()).isTrue();
    assertThat(verdict.promises().get(promise).excused()).as(verdict.summary()).isEqualTo(excused);
  }

  private String expand(String text) {
    String withTimes =
        Pattern.compile("\\b([0-9]+(\\.[0-9]+)?)s\\b")
            .matcher(text)
            .replaceAll(m -> "" + Math.round(Double.parseDouble(m.group(1)) * 1e6));
    String withBases =
        Pattern.compile("base\\((\\d+)\\)")
            .matcher(withTimes)
            .replaceAll(m -> TinyShow.baseDigest(parseInt(m.group(1))));
    return Pattern.compile("tile\\((\\d+),(\\d+),(\\d+)\\)")
        .matcher(withBases)
        .replaceAll(
            m ->
                TinyShow.tileDigest(
                    parseInt(m.group(1)), parseInt(m.group(2)), parseInt(m.group(3))))
        .replace("SHOW", show.id());
  }
}
