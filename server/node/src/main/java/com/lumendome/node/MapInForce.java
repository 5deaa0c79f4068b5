package com.lumendome.node;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.KeptMap;
import com.lumendome.config.MapEdition;
import com.lumendome.host.Causes;
import com.lumendome.state.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's map as a node has it, in memory and on disk. Its file serves until it has one. */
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

  private MapEdition chosenUnder = MapEdition.NONE;

  /** Of the file's map, when that was last the cluster's or the cluster's last changed. */
  private String fileDigest;

  private Optional<String> overruledEdit = Optional.empty();
  private Optional<String> diskFailure = Optional.empty();

  MapInForce(Path file, ClusterFile own, String id, Disk disk) {
    this.file = file;
    this.disk = disk;
    onDisk = KeptMap.of(own, id).read();
    heard = MapClient.atStart(own, id, file);
    fileDigest = own.mapDigest();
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
    ClusterFile chosen = own.under(edition, file);
    if (!edition.equals(chosenUnder) || own.mapDigest().equals(chosen.mapDigest())) {
      fileDigest = own.mapDigest();
    }
    chosenUnder = edition;
    overruledEdit =
        fileDigest.equals(own.mapDigest())
            ? Optional.empty()
            : Optional.of("an edit of its file's nodes counts only after 'lumen map apply'");
    return chosen;
  }

  Stream<String> problems() {
    return Stream.concat(overruledEdit.stream(), diskFailure.stream());
  }
}
