package com.lumendome.cli.shows;

import com.lumendome.origin.OriginClient;
import com.lumendome.origin.publishing.LocalLeftovers;
import com.lumendome.transport.client.NodePoll;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What became of a show's interrupted publishes, on this machine and on the origins'.
 *
 * @param folders those in which one was deleted
 * @param failures those in which one may be left, with the cause
 */
record DiscardedDrafts(List<String> folders, List<String> failures) {
  /** An origin that is already known to be {@code silent} counts as no failure. */
  static DiscardedDrafts of(
      Path clusterFile, OriginClient origins, Set<String> silent, String idOrTitle) {
    DiscardedDrafts all = new DiscardedDrafts(new ArrayList<>(), new ArrayList<>());
    all.add(new LocalLeftovers(origins.cluster(), clusterFile).discard(idOrTitle), "");
    for (NodePoll.Answer<LocalLeftovers.Search> answer : origins.discardDrafts(idOrTitle)) {
      LocalLeftovers.Search far = answer.value();
      if (far != null) {
        all.add(far, answer.node().id() + "'s ");
      } else if (!silent.contains(answer.node().id())) {
        all.failures.add(String.valueOf(answer.failure()));
      }
    }
    return all;
  }

  boolean isEmpty() {
    return folders.isEmpty() && failures.isEmpty();
  }

  void print(PrintWriter out, PrintWriter err) {
    folders.forEach(at -> out.println("Deleted its unfinished copy in " + at + "."));
    failures.forEach(why -> err.println("lumen: an unfinished copy may be left in " + why));
  }

  private void add(LocalLeftovers.Search search, String whose) {
    search.found().forEach(gone -> folders.add(whose + gone.folder()));
    search.unreadable().forEach(why -> failures.add(whose + why));
  }
}
