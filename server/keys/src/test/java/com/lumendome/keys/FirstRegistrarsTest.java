package com.lumendome.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstRegistrarsTest {
  private static final List<Member> FIRST = group(1, 2, 3);
  private static final List<Member> SECOND = group(4, 5, 6);

  @TempDir Path folder;
  private ClusterFile cluster;

  @BeforeEach
  void create() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
  }

  private static List<Member> group(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(n -> new Member("registrar" + n, Role.REGISTRAR, Address.loopback(9_000 + n)))
        .toList();
  }

  private ClusterFile with(List<List<Member>> groups) {
    return new ClusterFile(
        cluster.settings(), cluster.origins(), groups, cluster.traceGroups(), cluster.sites());
  }

  @Test
  void everyChangeOfTheFirstGroupIsRefusedEvenAtASiteThatNeverRan() {
    for (ClusterFile edited :
        List.of(
            with(List.of(SECOND, FIRST)), with(List.of(SECOND)), with(List.of(group(1, 2, 4))))) {
      assertThatThrownBy(() -> KeyMaker.issueMissing(edited)).isInstanceOf(BadInputException.class);
      assertThatThrownBy(() -> FirstRegistrars.checkAtSite(edited, "s1"))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("must stay registrar1, registrar2, registrar3");
    }
  }

  @Test
  void aGroupMayBeAddedAtTheEndAndMembersReordered() throws IOException {
    ClusterFile edited = with(List.of(FIRST.reversed(), SECOND));
    assertThat(KeyMaker.issueMissing(edited)).isEqualTo(SECOND);
    FirstRegistrars.checkAtSite(edited, "s1");
  }

  @Test
  void onceANewFirstGroupIsAdoptedTheOldFileIsRefused() throws IOException {
    FirstRegistrars.checkAtSite(cluster, "s1");
    FirstRegistrars.adopt(with(List.of(SECOND)));
    FirstRegistrars.checkAtSite(with(List.of(SECOND)), "s1");
    assertThatThrownBy(() -> FirstRegistrars.checkAtSite(cluster, "s1"))
        .hasMessageContaining("must stay registrar4");
  }

  @Test
  void aChangeOutlastsTheAuthority() throws IOException {
    ClusterFile edited = with(List.of(SECOND));
    Path old = changeAndMoveKeysAside(edited);
    KeyMaker.issueMissing(edited);
    Path origin = cluster.settings().keys().resolve("origin");
    Files.move(origin, folder.resolve("unused"));
    Files.move(old.resolve("origin"), origin);

    Path exported = folder.resolve("exported");
    new KeyMaker(edited, InstantSource.system()).export(SECOND, exported);

    assertThat(exported.resolve(Keys.FIRST_REGISTRARS_CHANGE))
        .hasSameTextualContentAs(old.resolve(Keys.FIRST_REGISTRARS_CHANGE));
  }

  @Test
  void aChangeIsIssuedAgainFromTheSecrets() throws IOException {
    ClusterFile edited = with(List.of(SECOND));
    Path old = changeAndMoveKeysAside(edited);
    Path keys = Files.createDirectory(cluster.settings().keys());
    for (String part : List.of("operator", "origin")) {
      Files.move(old.resolve(part), keys.resolve(part));
    }

    KeyMaker.issueMissing(edited);

    assertThat(keys.resolve(Keys.FIRST_REGISTRARS_CHANGE))
        .hasSameTextualContentAs(old.resolve(Keys.FIRST_REGISTRARS_CHANGE));
  }

  private Path changeAndMoveKeysAside(ClusterFile edited) throws IOException {
    FirstRegistrars.adopt(edited);
    return Files.move(cluster.settings().keys(), folder.resolve("old"));
  }

  @Test
  void aKeysFolderOfTheFirstReleaseIsGuardedToo() throws IOException {
    Path noted = folder.resolve("keys").resolve(Keys.FIRST_REGISTRARS);
    Files.delete(noted);
    FirstRegistrars.checkAtSite(cluster, "s1");
    ClusterFile edited = with(List.of(SECOND, FIRST));
    assertThatThrownBy(() -> FirstRegistrars.checkAtSite(edited, "s1"))
        .hasMessageContaining("must stay registrar1");
    assertThatThrownBy(() -> KeyMaker.issueMissing(edited))
        .hasMessageContaining("already have keys");
    KeyMaker.issueMissing(cluster);
    assertThat(noted).hasContent("registrar1\nregistrar2\nregistrar3");
  }
}
