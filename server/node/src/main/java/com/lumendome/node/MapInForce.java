package com.lumendome.node;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.KeptMap;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses between a node's cluster file and the cluster's map, and keeps the latter on disk. */
final class MapInForce {
  /** Its caller also follows keys, which must not wait for a disk that hangs. */
  private static final int SAVE_WAIT_MS = 2_000;

  interface Disk {
    void write(MapEdition edition) throws IOException;
  }

  private final Path file;
  private final Disk disk;
  private MapEdition onDisk;
  private @Nullable FutureTask<MapEdition> saving;
  private volatile MapEdition heard;

  /** The file as it was when its map was last in force, or when it got its version. */
  private ClusterFile accepted;

  private Optional<String> overruledEdit = Optional.empty();
  private Optional<String> diskFailure = Optional.empty();

  MapInForce(Path file, ClusterFile own, String id, Disk disk) {
    this.file = file;
    this.disk = disk;
    onDisk = KeptMap.of(own, id).read();
    heard = MapClient.atStart(own, id, file);
    accepted = own;
  }

  /** Any thread may call it, and it does not block. */
  synchronized void hear(MapEdition edition) {
    if (edition.replaces(heard)) {
      heard = edition;
    }
  }

  /** Like {@link #hear}, but it goes back too, unless it has heard another map meanwhile. */
  synchronized void giveUp(MapEdition lost, MapEdition edition) {
    if (heard.equals(lost)) {
      heard = edition;
    }
  }

  MapEdition heard() {
    return heard;
  }

  /** The latest that it has heard. It is saved first, so that no restart goes back on it. */
  MapEdition save() {
    MapEdition edition = heard;
    int waitMs = 0;
    if (saving == null && !edition.equals(onDisk)) {
      saving =
          new FutureTask<>(
              () -> {
                disk.write(edition);
                return edition;
              });
      Thread.ofPlatform().name("map-save").daemon().start(saving);
      waitMs = SAVE_WAIT_MS;
    }
    try {
      onDisk = saving == null ? onDisk : saving.get(waitMs, TimeUnit.MILLISECONDS);
      saving = null;
      diskFailure = Optional.empty();
    } catch (ExecutionException e) {
      saving = null;
      cannotKeep(Causes.describe(Objects.requireNonNullElse(e.getCause(), e)));
    } catch (TimeoutException e) {
      cannotKeep("its disk does not answer");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return edition;
  }

  private void cannotKeep(String why) {
    diskFailure = Optional.of("it cannot keep the cluster's map for its next start: " + why);
  }

  ClusterFile choose(ClusterFile own, MapEdition edition) {
    if (own.mapVersion() >= edition.version() || own.mapVersion() != accepted.mapVersion()) {
      accepted = own;
    }
    ClusterFile chosen = own.under(edition, file);
    overruledEdit =
        own.equals(accepted)
                || List.of(accepted.mapDigest(), chosen.mapDigest()).contains(own.mapDigest())
            ? Optional.empty()
            : Optional.of(
                "its file's sites are an edit of map %d, but the cluster has map %d; see 'lumen map pull'"
                    .formatted(own.mapVersion(), edition.version()));
    return chosen;
  }

  Stream<String> problems() {
    return Stream.concat(overruledEdit.stream(), diskFailure.stream());
  }
}
