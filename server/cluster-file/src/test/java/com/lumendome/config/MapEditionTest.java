package com.lumendome.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.Gzip;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapEditionTest {
  private static final String HEAD =
      """
      # The club \uD83C\uDF86
      origins:
        - {id: o1, address: "127.0.0.1:1"}
      # Three of each.
      registrar_groups:
        - members: [{id: r1, address: "127.0.0.1:2"}, {id: r2, address: "127.0.0.1:3"}, {id: r3, address: "127.0.0.1:4"}]
      sites:
      """;
  private static final String TAIL =
      """

      # Personal data.
      trace_groups:
        - members: [{id: t1, address: "127.0.0.1:5"}, {id: t2, address: "127.0.0.1:6"}, {id: t3, address: "127.0.0.1:7"}]
      """;
  private static final String OLD =
      """
        - id: "010"
          address: 127.0.0.1:10
          viewer_address: 127.0.0.1:11
          viewer_listen: 0.0.0.0:11
          data: here
          link_mbps: 100
      """;
  private static final String NEW =
      """
        - id: "010"
          link_mbps: 200
          fill_mbps: 50
          region: north
          location: [59.9, 10.7]
          neighbors: [no]
          edges:
            - {id: "010", address: "127.0.0.1:20", viewer_address: "127.0.0.1:11", data: elsewhere}
            - {id: b, address: "127.0.0.1:12", viewer_address: "127.0.0.1:13", cache_folders: [ssd]}
        - {id: no, address: "127.0.0.1:14", viewer_address: "[::1]:15", link_mbps: 100}
      """;

  @TempDir Path folder;

  private Path file(String machine, String sites) throws IOException {
    Path file = Files.createDirectories(folder.resolve(machine)).resolve("cluster.yaml");
    return Files.writeString(file, HEAD + sites + TAIL);
  }

  private MapEdition edition(int version) throws IOException {
    Path file = file("operator", NEW);
    return new MapEdition("club", 7, version, MapEdition.pack(new MapInFile(file).asWritten()));
  }

  /** It has origins and sites alone. */
  private MapEdition ofTheLastRelease(int version) throws IOException {
    String yaml = edition(version).yaml().replaceAll("(?m)^\\w+_groups:\\n([- ].*\\n)*", "");
    String packed = Base64.getEncoder().encodeToString(Gzip.pack(yaml.getBytes(UTF_8)));
    return new MapEdition("club", 7, version, packed);
  }

  @Test
  void theLogsMapWinsWhateverTheFilesVersion() throws IOException {
    Path file = file("a", OLD + "map_version: 9\n");
    Files.writeString(file, Files.readString(file).replace("t3", "t9"));
    assertThat(ClusterFile.read(file).under(edition(2), file).settingsDigest())
        .isEqualTo(ClusterFile.read(file("operator", NEW)).settingsDigest());
  }

  @Test
  void againstAMapOfTheLastReleaseTheHigherVersionWinsAndTheFileWinsATie() throws IOException {
    Path file = file("a", OLD + "map_version: 2\n");
    ClusterFile own = ClusterFile.read(file);
    assertThat(own.under(ofTheLastRelease(2), file)).isEqualTo(own);
    assertThat(own.under(ofTheLastRelease(3), file).settingsDigest())
        .isEqualTo(ClusterFile.read(file("operator", NEW)).settingsDigest())
        .isNotEqualTo(own.settingsDigest());
  }

  @Test
  void theFirstRegistrarsAreFoundByTheFile() throws IOException {
    Path file = file("a", OLD);
    Files.writeString(file, Files.readString(file).replace("127.0.0.1:2\"", "127.0.0.1:99\""));
    assertThat(ClusterFile.read(file).under(edition(1), file).member("r1").address())
        .hasToString("127.0.0.1:99");

    Files.writeString(file, Files.readString(file).replace("id: r", "id: new"));
    assertThat(ClusterFile.read(file).under(edition(1), file).registrarIds())
        .containsExactly(List.of("new1", "new2", "new3"));
  }

  @Test
  void aFileIsOutdatedOnlyByAMapThatItWasNotAppliedAs() throws IOException {
    Path file = file("a", OLD);
    ClusterFile own = ClusterFile.read(file);
    MapBasis basis = new MapBasis(file);
    assertThat(basis.ageOf(own, new MapEdition("club", 2, 1, MapEdition.packFounding(own))))
        .isEqualTo(MapBasis.Age.CURRENT);
    assertThat(basis.ageOf(own, edition(2))).isEqualTo(MapBasis.Age.UNKNOWN);

    basis.set(edition(2));

    assertThat(basis.ageOf(own, edition(2))).isEqualTo(MapBasis.Age.CURRENT);
    assertThat(basis.ageOf(own, edition(3))).isEqualTo(MapBasis.Age.OUTDATED);
  }

  @Test
  void aMachineKeepsTheFoldersAndListenOfItsOwnFile() throws IOException {
    Path file = file("a", OLD);
    ClusterFile cluster = ClusterFile.read(file).under(edition(1), file);
    assertThat(cluster.dataFolder("010")).isEqualTo(folder.resolve("a/here"));
    assertThat(cluster.site("010").viewerListen()).hasToString("0.0.0.0:11");
    assertThat(cluster.member("010").listen()).hasToString("127.0.0.1:20");
    assertThat(cluster.cacheFolders("b")).containsExactly(folder.resolve("a/ssd"));
  }

  @Test
  void anAbsoluteFolderStaysSoThoughItLiesBesideTheOperatorsFile() throws IOException {
    Path disk = folder.resolve("operator/disk");
    Path operators = file("operator", NEW.replace("[ssd]", "[" + disk + ", ../ssd]"));
    MapEdition edition =
        new MapEdition("club", 7, 1, MapEdition.pack(new MapInFile(operators).asWritten()));
    Path file = file("far/away", OLD);
    List<Path> meant = List.of(disk, folder.resolve("far/ssd"));

    assertThat(ClusterFile.read(file).under(edition, file).cacheFolders("b")).isEqualTo(meant);
    new MapInFile(file).setMap(edition);
    assertThat(MapEdition.pack(new MapInFile(file).asWritten())).isEqualTo(edition.packed());
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "./~a", "./$b"})
  void aFolderThatNeedsItsDotKeepsItThroughAPull(String written) throws IOException {
    Path operators = file("operator", NEW.replace("ssd", written));
    Path file = file("a", OLD);

    new MapInFile(file)
        .setMap(
            new MapEdition("club", 7, 1, MapEdition.pack(new MapInFile(operators).asWritten())));

    assertThat(ClusterFile.read(file).cacheFolders("b"))
        .containsExactly(file.resolveSibling(written).normalize());
  }

  @Test
  void aPullOnANodesMachineKeepsWhatTheMapDoesNotState() throws IOException {
    Path file = file("a", OLD);
    KeptMap.of(ClusterFile.read(file), "010").write(edition(1));

    new MapInFile(file).setMap(edition(1));

    assertThat(ClusterFile.read(file).site("010").viewerListen()).hasToString("0.0.0.0:11");
    assertThat(ClusterFile.read(file).dataFolder("010")).isEqualTo(folder.resolve("a/elsewhere"));
  }

  @Test
  void aMapThatClashesWithTheRestOfAFileIsRefused() throws IOException {
    Path file = file("a", OLD);
    Files.writeString(file, Files.readString(file).replace("r3", "b"));
    assertThatThrownBy(() -> ClusterFile.read(file).under(edition(1), file))
        .hasMessageContainingAll("the cluster's map 1", "two nodes have the id 'b'");
  }

  @Test
  void aPullKeepsTheRestOfTheTextAndTheFormerFile() throws IOException {
    for (String sites : List.of(OLD, "", "  []\n")) {
      Path file = file("a", sites);
      ClusterFile expected =
          ClusterFile.read(
              Files.writeString(file.resolveSibling("expected.yaml"), HEAD + NEW + TAIL));
      assertThat(new MapInFile(file).setMap(edition(4)))
          .usingCharset(UTF_8)
          .hasContent(HEAD + sites + TAIL);
      assertThat(ClusterFile.read(file)).isEqualTo(expected);
      assertThat(Files.readString(file)).startsWith(HEAD).endsWith(TAIL);
    }
  }

  @Test
  void anEditThatIsSavedDuringTheCommandIsNotOverwritten() throws IOException {
    MapInFile open = new MapInFile(file("a", OLD));
    Path file = file("a", NEW);
    assertThatThrownBy(() -> open.setMap(edition(1))).hasMessageContaining("edited meanwhile");
    assertThat(Files.readString(file)).isEqualTo(HEAD + NEW + TAIL);
  }

  @Test
  void changesNameWhoMustHearFirstAndWhoNeedsACertificate() throws IOException {
    MapChanges changes =
        new MapChanges(ClusterFile.read(file("a", OLD)), ClusterFile.read(file("b", NEW)));
    assertThat(changes.lines()).hasSize(3).contains("b: added", "no: added");
    assertThat(changes.lines().getFirst())
        .contains("link_mbps 100.0 -> 200.0", "region none -> north")
        .containsPattern("data \\S+here -> \\S+elsewhere");
    assertThat(changes.resharing()).map(Member::id).containsExactly("010");
    assertThat(changes.placed()).map(Member::id).containsExactly("010", "b", "no");
    assertThat(new MapChanges(changes.after(), changes.before()).removed())
        .map(Member::id)
        .containsExactly("b", "no");
  }

  @Test
  void aNodeNeverGoesBackButDropsAnotherClustersMapAndADamagedCopy() throws IOException {
    MapEdition held = edition(3);
    assertThat(new MapEdition("club", 6, 2, "").replaces(held)).isFalse();
    assertThat(new MapEdition("club", 1L << 40, 3, "").replaces(held)).isTrue();
    assertThat(new MapEdition("other", 0, 0, "").replaces(held)).isTrue();
    KeptMap kept = new KeptMap(folder.resolve("kept"));
    kept.write(held);
    assertThat(kept.read()).isEqualTo(held);
    kept.write(new MapEdition("club", 7, 3, held.packed().substring(0, 100)));
    assertThat(kept.read()).isEqualTo(MapEdition.NONE);
  }
}
