package com.lumendome.system.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Edits the sites of a cluster file that has them last. */
public final class MapText {
  private MapText() {}

  /** In {@code sites}, an id in angle brackets stands for that edge's id and addresses. */
  public static void setSites(Path file, ClusterFile layout, String sites) throws IOException {
    String text = Files.readString(file);
    String entries =
        Pattern.compile("<(s.)>").matcher(sites).replaceAll(id -> edge(layout.site(id.group(1))));
    String edited = text.substring(0, text.indexOf("\nsites:")) + "\nsites: [" + entries + "]\n";
    AtomicFiles.write(file, edited.getBytes(UTF_8));
  }

  private static String edge(SiteSpec edge) {
    return "id: %s, address: '%s', viewer_address: '%s', cache_memory_mb: 64"
        .formatted(edge.id(), edge.member().address(), edge.viewerAddress());
  }
}
