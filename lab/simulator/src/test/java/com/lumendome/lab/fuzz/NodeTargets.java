package com.lumendome.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.edge.viewings.archive.ViewingsDoor;
import com.lumendome.host.Json;
import com.lumendome.origin.storage.CopyLabel;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.disk.ChunkAges;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.ClockReading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The small files that nodes keep, which a disk may damage, and what they ask and answer of them.
 */
final class NodeTargets {
  private static final String SHOW = "1".repeat(64);
  private static final String VIEWING =
      """
      {"ts":9,"started":1,"site":"s1","viewer":"%s","cid":"%s","title":"encore","sid":"0a","sn":2,\
      "msd":300,"played_ms":8,"bsa":1,"bsda":40,"last_stall":5,"quality_db":36.5,"moves":0,\
      "refusals":0,"pt":7,"mtp":null,"end":"left","cause":null}
      """;
  private static final List<byte[]> ERASURES =
      Stream.of(
              "{\"kind\":\"EraseShow\",\"show\":\"%s\",\"generation\":7,\"era\":\"e\"}",
              "{\"kind\":\"CloseGenerations\",\"show\":\"%s\",\"held\":[7],\"count\":0,\"era\":\"e\"}")
          .map(it -> it.formatted("ab".repeat(32)).getBytes(UTF_8))
          .toList();

  private NodeTargets() {}

  static List<Target> all(Path folder) throws IOException {
    Path own = Files.createDirectories(folder.resolve("node"));
    StoredCopy copy = new StoredCopy(new FolderStorage(folder), "node");
    return List.of(
        target(
            "viewing-file",
            VIEWING.formatted("ann", SHOW) + VIEWING.formatted("bob", SHOW),
            input -> ViewingsDoor.file(own, input)),
        target("viewing-query", "ann & b+b\nencore%20\n17", ViewingsDoor::query),
        new Target("erasures", ERASURES, NodeTargets::erasure),
        target(
            "marks-of-age",
            "{\"heads\":{\"5\":{\"-7\":3},\"9\":{\"-7\":4,\"8\":1}}}",
            NodeTargets::marks),
        target(
            "show-date",
            "2027-01-08T13:00:00Z\n",
            input -> {
              Files.write(own.resolve(StoredCopy.DATE_FILE), input);
              copy.date()
                  .ifPresent(
                      date ->
                          assertThat(CopyLabel.after(date))
                              .as("the next version's date")
                              .isAfter(date));
            }));
  }

  /** A change that is refused leaves all as it was. */
  private static void erasure(byte[] input) {
    for (Format format : List.of(Format.OF_0_7, Format.OF_0_8)) {
      MemoryLog log = new MemoryLog().beginIn(format);
      ErasureSummary before = Erasures.in(log).summary();
      if (log.propose(Erasures.KIND, input).join() instanceof Outcome.Refused) {
        assertThat(Erasures.in(log).summary()).isEqualTo(before);
      }
    }
  }

  /** Whatever one peer says, a store dates nothing earlier than the other does. */
  private static void marks(byte[] input) {
    MemoryStorage disk = new MemoryStorage();
    ChunkAges ages = new ChunkAges("t1", new Ledger(disk, 1, ""), disk);
    var honest = new ChunkAges.Marks(new TreeMap<>(Map.of(7L, Map.of(-7L, 2L))), 9L);
    ages.advance(new ClockReading(9, 1, 0, ClockReading.FOR_EVER));
    ages.learn(Json.read(input, ChunkAges.Marks.class), honest, Optional.empty());
    assertThat(ages.marks().heads().headMap(7L)).isEmpty();
    assertThat(ages.marks().heads().values())
        .allMatch(mark -> mark.keySet().equals(Set.of(-7L)) && mark.get(-7L) <= 2);
  }

  private static Target target(String name, String seed, Target.Parser parser) {
    return new Target(name, List.of(seed.getBytes(UTF_8)), parser);
  }
}
