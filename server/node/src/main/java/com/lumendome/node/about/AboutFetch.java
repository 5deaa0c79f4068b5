package com.lumendome.node.about;

import com.lumendome.config.Member;
import com.lumendome.host.Causes;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Gets a file of a show's notes from whichever origin has it, and checks it. */
public final class AboutFetch {
  private static final int STALL_MS = 2_000;

  private AboutFetch() {}

  public static String path(String show, String file) {
    return "/v1/shows/" + show + "/about/" + file;
  }

  /** It blocks. */
  public static byte[] from(Node node, String show, String file) throws IOException {
    List<Member> origins = new ArrayList<>(node.cluster().origins());
    origins.removeIf(origin -> origin.id().equals(node.id()));
    Collections.shuffle(origins);
    List<String> failures = new ArrayList<>();
    for (Member origin : origins) {
      try {
        byte[] bytes = node.client().get(origin.id(), path(show, file), STALL_MS).join();
        if (Digest.of(bytes).toString().equals(file)) {
          return bytes;
        }
        failures.add(origin.id() + " sent other bytes");
      } catch (CompletionException e) {
        failures.add(Causes.describe(e));
      }
    }
    throw new IOException("no origin gives the file " + file + " of the show's notes " + failures);
  }
}
