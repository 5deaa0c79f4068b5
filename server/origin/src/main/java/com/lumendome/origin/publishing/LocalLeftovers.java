package com.lumendome.origin.publishing;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.Causes;
import com.lumendome.origin.storage.UnfinishedShow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What interrupted publishes have left on this machine, outside the shows that origins list. */
public record LocalLeftovers(ClusterFile cluster, List<Path> partsFolders) {
  public LocalLeftovers(ClusterFile cluster) {
    this(cluster, List.of());
  }

  /** Also searches the parts beside this file. */
  public LocalLeftovers(ClusterFile cluster, Path clusterFile) {
    this(cluster, List.of(PartDraft.usualFolder(clusterFile.toAbsolutePath())));
  }

  /** One unfinished show, in a folder of shows or in a {@link PartDraft}. */
  public record Leftover(String folder, UnfinishedShow show) {}

  /**
   * What was found.
   *
   * @param unreadable each folder that could not be searched or cleared, with the cause
   */
  public record Search(List<Leftover> found, List<String> unreadable) {
    public boolean includes(Search other) {
      return found.containsAll(other.found) && unreadable.containsAll(other.unreadable);
    }

    public List<Leftover> of(String idOrTitle) {
      return found.stream()
          .filter(_ -> !idOrTitle.isEmpty())
          .filter(
              left ->
                  idOrTitle.equals(left.show().title())
                      || idOrTitle.equalsIgnoreCase(left.show().id()))
          .toList();
    }
  }

  /** Where a show is made before its upload, since its id is known only once all is written. */
  public static Path uploadFolder(ClusterFile cluster) {
    return cluster.settings().shows().resolve(".upload");
  }

  public Search find() {
    Path upload = uploadFolder(cluster);
    Set<Path> folders = new LinkedHashSet<>(List.of(cluster.settings().shows(), upload));
    cluster.origins().forEach(origin -> folders.add(cluster.dataFolder(origin.id())));
    List<Leftover> found = new ArrayList<>();
    List<String> unreadable = new ArrayList<>();
    for (Path folder : folders) {
      try {
        new Publisher(folder)
            .drafts()
            .forEach(show -> found.add(new Leftover(folder.toString(), show)));
        if (folder.equals(upload) && Files.isReadable(upload)) {
          new Publisher(upload)
              .waiting()
              .forEach(show -> found.add(new Leftover(upload.toString(), show)));
        }
      } catch (IOException e) {
        unreadable.add(folder + ": " + Causes.describe(e));
      }
    }
    for (Path parts : partsFolders) {
      try {
        PartDraft.titles(parts)
            .forEach(
                (draft, title) ->
                    found.add(new Leftover(draft.toString(), new UnfinishedShow("", title))));
      } catch (IOException e) {
        unreadable.add(parts + ": " + Causes.describe(e));
      }
    }
    return new Search(found, unreadable);
  }

  /** Deletes those of one show, and returns those that went. */
  public Search discard(String idOrTitle) {
    Search search = find();
    List<Leftover> gone = new ArrayList<>();
    List<String> failures = new ArrayList<>(search.unreadable());
    for (Leftover leftover : search.of(idOrTitle)) {
      try {
        Path folder = Path.of(leftover.folder());
        if (PartDraft.isOne(folder)) {
          PartDraft.discard(folder);
        } else {
          new Publisher(folder).discard(leftover.show());
        }
        gone.add(leftover);
      } catch (IOException | UncheckedIOException e) {
        failures.add(leftover.folder() + ": " + Causes.describe(e));
      }
    }
    return new Search(gone, failures);
  }
}
