package com.lumendome.traces.store;

import static com.lumendome.traces.UploadResult.RETRY;
import static com.lumendome.traces.UploadResult.SAVED;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores begin again from nothing, and disks from before come back in a cluster of groups. */
class RebuiltClusterTest {
  private static final List<String> ABC = Group.TWO.getFirst();
  private static final List<String> DEF = Group.TWO.getLast();
  private static final List<String> XYZ = List.of("x", "y", "z");
  private static final Entry.Chunk ANN = Chunks.of("ann", 0);
  private static final Entry.Chunk BOB = Chunks.of("bob", 0);

  private final Group group = new Group(Group.TWO, "", 1);

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true"})
  void oldDisksEraseNothingThroughAnotherGroup(int count, boolean ofVersion04) {
    bringBackOldDisks(count, ofVersion04);
    assertThat(group.held("a")).containsExactly(Chunks.id(ANN));
    assertThat(DEF).allMatch(store -> group.held(store).equals(List.of(Chunks.id(BOB))));
    assertThat(group.health("d").obstacle()).isNull();
  }

  @Test
  void twoOldDisksOfVersion04EraseNothing() {
    bringBackOldDisks(2, true);
    assertThat(group.held("d")).as("what was saved since").containsExactly(Chunks.id(BOB));
  }

  @Test
  void twoOldDisksOfVersion04EraseNothingThroughAnEmptyOne() {
    bringBackOldDisks(2, true);
    group.restartWith("a", new MemoryStorage());
    group.run(15);
    assertThat(group.held("d")).containsExactly(Chunks.id(BOB));
  }

  @Test
  void aWholeGroupOfVersion04ErasesNothingInStoresThatKnowIt() {
    deleteShow();
    ABC.forEach(this::makeDiskOfVersion04);
    Map<String, MemoryStorage> old = Map.copyOf(group.disks);
    rebuild(Group.TWO, Group.TWO);
    save("d", BOB);
    ABC.forEach(group::crash);
    group.run(1);
    ABC.forEach(store -> group.restartWith(store, old.get(store)));
    group.run(15);
    assertThat(group.held("d")).containsExactly(Chunks.id(BOB));
    assertThat(group.health("a").obstacle()).contains("before and after");
  }

  @Test
  void groupsOfVersion04ThatAgreeNeedNoAdoption() {
    deleteShow();
    Group.TWO.forEach(stores -> stores.forEach(this::makeDiskOfVersion04));
    group.regroup(Group.TWO);
    group.run(5);
    save("d", BOB.inGeneration(1));
    save("a", new ShowDelete(Chunks.SHOW, 2).tombstone());
    group.run(5);
    assertThat(group.held("d")).isEmpty();
  }

  private void bringBackOldDisks(int count, boolean ofVersion04) {
    deleteShow();
    if (ofVersion04) {
      ABC.forEach(this::makeDiskOfVersion04);
    }
    List<MemoryStorage> old = ABC.stream().map(group.disks::get).toList();
    rebuild(Group.TWO, Group.TWO);
    save("a", ANN);
    save("d", BOB);
    for (int i = 1; i <= count; i++) {
      group.restartWith(ABC.get(i), old.get(i));
    }
    group.run(15);
  }

  /** It has no lineage and no claims, and the same streams as its peers'. */
  private void makeDiskOfVersion04(String store) {
    Set<Tombstone> held = group.stores.get(store).deletes().orElseThrow().all();
    group.crash(store);
    MemoryStorage disk = new MemoryStorage();
    String name = KnownGroups.name(new StoreGroups(Group.TWO).groupOf(store));
    Ledger ledger = new Ledger(disk, name.hashCode(), "");
    held.stream()
        .filter(tombstone -> DiskClaim.in(tombstone).isEmpty())
        .sorted(comparing(Tombstone::viewer))
        .forEach(ledger::add);
    ledger.recordGroup(name);
    ledger.sync();
    group.disks.put(store, disk);
  }

  @Test
  void aGroupOfVersion04FromBeforeErasesNothing() {
    deleteShow();
    DEF.forEach(this::makeDiskOfVersion04);
    rebuildAbcAloneAndAddDef();
    assertThat(group.held("a")).containsExactly(Chunks.id(ANN));
  }

  @Test
  void aGroupFromBeforeErasesNothingInStoresWithOtherIds() {
    deleteShow();
    ABC.forEach(group::crash);
    DEF.forEach(group::crash);
    rebuild(List.of(XYZ), List.of(XYZ));
    save("x", ANN);
    group.regroup(List.of(XYZ, DEF));
    group.run(10);
    assertThat(group.held("x")).containsExactly(Chunks.id(ANN));
    save("x", BOB);
  }

  @Test
  void aGroupFromBeforeErasesNothingAndJoinsWithEmptyFolders() {
    deleteShow();
    rebuildAbcAloneAndAddDef();
    assertThat(ABC).allMatch(store -> group.held(store).equals(List.of(Chunks.id(ANN))));
    assertThat(group.await(group.saveAt("d", BOB.inGeneration(1)))).isEqualTo(RETRY);
    assertThat(group.health("d").obstacle()).contains("before and after");
    assertThat(group.export(Group.TWO, new HashSet<>())).isNotEmpty();

    group.restartWith("c", new MemoryStorage());
    group.run(10);
    assertThat(group.held("c")).as("a disk that is replaced").containsExactly(Chunks.id(ANN));

    rebuild(List.of(DEF), Group.TWO);
    save("d", BOB);
    assertThat(exported(Group.TWO)).containsExactlyInAnyOrder(Chunks.id(ANN), Chunks.id(BOB));
    assertThat(ABC).allMatch(store -> group.health(store).obstacle() == null);
  }

  /** Each row cuts the new group's stores off from some others at first, to vary who hears whom. */
  @ParameterizedTest
  @ValueSource(strings = {"", "xyz:abc", "xyz:def", "x:abc y:def", "xy:abc z:def"})
  void aNewGroupDoesNotJoinTwoHistoriesThatClash(String cuts) {
    deleteShow();
    rebuildAbcAloneAndAddDef();
    for (String cut : cuts.split(" ", -1)) {
      List<String> sides = List.of((cut + ":").split(":", -1));
      for (char to : sides.get(0).toCharArray()) {
        sides.get(1).chars().forEach(from -> group.cut.add((char) from + ">" + to));
      }
    }
    List<List<String>> three = List.of(ABC, DEF, XYZ);
    group.regroup(three);
    group.run(10);
    group.cut.clear();
    group.run(15);
    assertThat(group.held("a")).as("what was saved since").containsExactly(Chunks.id(ANN));
    assertThat(group.health("x").obstacle()).contains("before and after");

    rebuild(List.of(DEF), three);
    save("x", BOB);
    assertThat(exported(three)).containsExactlyInAnyOrder(Chunks.id(ANN), Chunks.id(BOB));
  }

  /** Each row names the stores that the new disk does not hear at first. */
  @ParameterizedTest
  @ValueSource(strings = {"", "ab", "ef", "def", "abef", "abf", "a", "aef"})
  void norDoesADiskThatIsReplacedBesideThem(String unheard) {
    deleteShow();
    rebuildAbcAloneAndAddDef();
    unheard.chars().forEach(from -> group.cut.add((char) from + ">c"));
    group.restartWith("c", new MemoryStorage());
    group.run(10);
    group.cut.removeAll(List.of("a>c", "b>c"));
    group.run(10);
    group.cut.clear();
    group.run(15);
    assertThat(ABC)
        .allSatisfy(store -> assertThat(group.held(store)).containsExactly(Chunks.id(ANN)));
  }

  @Test
  void anExportNoticesGroupsThatHaveNotMet() {
    deleteShow();
    DEF.forEach(from -> ABC.forEach(to -> group.cut.add(from + ">" + to)));
    rebuildAbcAloneAndAddDef();
    assertThat(group.export(Group.TWO, new HashSet<>()))
        .singleElement()
        .asString()
        .contains("the disks of a,b,c and of d,e,f");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGroupFromBeforeBringsNoShowBackThatBothHaveDeletedOnce(boolean groupsMeet) {
    ShowDelete first = new ShowDelete(Chunks.SHOW, 1);
    save("a", new DeleteIntent(first, Instant.ofEpochSecond(1)).tombstone());
    deleteShow();
    save("d", BOB.inGeneration(1));
    DEF.forEach(group::crash);
    rebuild(Group.ONE, Group.ONE);
    save("a", new DeleteIntent(first, Instant.ofEpochSecond(2)).tombstone());
    deleteShow();

    if (!groupsMeet) {
      DEF.forEach(from -> ABC.forEach(to -> group.cut.add(from + ">" + to)));
    }
    group.regroup(Group.TWO);
    group.run(10);
    assertThat(group.export(Group.TWO, new HashSet<>())).as("its complaints").isNotEmpty();
    assertThat(group.await(group.saveAt("d", ANN.inGeneration(1)))).isEqualTo(RETRY);

    group.cut.clear();
    rebuild(List.of(DEF), Group.TWO);
    assertThat(exported(Group.TWO)).isEmpty();
  }

  @Test
  void aGroupFromBeforeKeepsItsChunksIfNoShowWasDeleted() {
    save("d", BOB);
    rebuildAbcAloneAndAddDef();
    assertThat(group.health("d").obstacle()).isNull();
    assertThat(exported(Group.TWO)).containsExactlyInAnyOrder(Chunks.id(ANN), Chunks.id(BOB));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aGroupThatMissedADeleteOfItsOwnClusterCarriesItOut(boolean ofVersion04, boolean forgotten) {
    group.run(10);
    if (ofVersion04) {
      Group.TWO.forEach(stores -> stores.forEach(this::makeDiskOfVersion04));
      DEF.forEach(store -> group.restart(store, List.of(DEF)));
      ABC.forEach(store -> group.restart(store, Group.ONE));
      group.run(5);
    }
    save("d", BOB);
    DEF.forEach(group::crash);
    if (forgotten) {
      save("a", group.stores.get("a").knownGroups().note("d,e,f", false));
    }
    deleteShow();
    group.regroup(Group.TWO);
    group.run(5);
    if (ofVersion04) {
      assertThat(group.held("d")).as("until it is adopted").containsExactly(Chunks.id(BOB));
      assertThat(group.health("d").obstacle()).contains("traces adopt");
      List.of("a", "d").forEach(store -> save(store, DiskClaim.adoption(7)));
      group.run(5);
    }
    assertThat(DEF).allMatch(store -> group.held(store).isEmpty());
    assertThat(exported(Group.TWO)).isEmpty();
  }

  @Test
  void groupsThatAreRebuiltBesideALiveOneJoinIt() {
    List<List<String>> three = List.of(ABC, DEF, XYZ);
    group.regroup(three);
    group.run(5);
    deleteShow();
    DEF.forEach(from -> ABC.forEach(to -> group.cut.add(to + ">" + from)));
    XYZ.forEach(from -> ABC.forEach(to -> group.cut.add(to + ">" + from)));
    rebuild(List.of(DEF, XYZ), three);
    group.cut.clear();
    group.run(10);
    save("d", ANN.inGeneration(1));
    save("x", BOB.inGeneration(1));
    assertThat(exported(three)).hasSize(2);
  }

  private void deleteShow() {
    save("a", new ShowDelete(Chunks.SHOW, 1).tombstone());
    group.run(10);
  }

  private void rebuildAbcAloneAndAddDef() {
    DEF.forEach(group::crash);
    rebuild(Group.ONE, Group.ONE);
    save("a", ANN);
    for (String store : List.of("a", "b", "c", "d", "e", "f")) {
      group.restart(store, Group.TWO);
      group.run(1);
    }
    group.run(10);
  }

  private void rebuild(List<List<String>> groups, List<List<String>> file) {
    List<String> stores = groups.stream().flatMap(List::stream).toList();
    stores.forEach(group::crash);
    group.run(1);
    for (String store : stores) {
      group.disks.put(store, new MemoryStorage());
      group.restart(store, file);
    }
    group.run(10);
  }

  private void save(String store, Entry entry) {
    assertThat(group.await(group.saveAt(store, entry))).isEqualTo(SAVED);
    group.run(1);
  }

  private Set<Digest> exported(List<List<String>> file) {
    Set<Digest> chunks = new HashSet<>();
    assertThat(group.export(file, chunks)).isEmpty();
    return chunks;
  }
}
