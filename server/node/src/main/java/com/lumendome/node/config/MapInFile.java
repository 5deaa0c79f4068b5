package com.lumendome.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Changes the map in an operator's cluster file, and leaves the rest of its text as it is. */
public final class MapInFile {
  private final Path file;
  private final String text;
  private final ClusterFile cluster;

  public MapInFile(Path file) {
    this.file = file;
    text = YamlValue.readText(file);
    cluster = ClusterReader.read(parse(text), file);
  }

  public ClusterFile cluster() {
    return cluster;
  }

  public void setVersion(int version) throws IOException {
    save(with(text, "map_version", version));
  }

  /** Returns where the text as it was is kept. */
  public Path setMap(MapEdition edition) throws IOException {
    ClusterFile next = cluster.under(edition, file);
    String edited = with(text, "map_version", next.mapVersion());
    Map<String, ?> before = ClusterWriter.mapOf(cluster, file);
    for (Map.Entry<String, ?> part : ClusterWriter.mapOf(next, file).entrySet()) {
      if (!part.getValue().equals(before.get(part.getKey()))) {
        edited = with(edited, part.getKey(), part.getValue());
      }
    }
    Path former = file.resolveSibling(file.getFileName() + ".before-map-" + edition.version());
    AtomicFiles.writePrivate(former, text.getBytes(UTF_8));
    save(edited);
    return former;
  }

  private String with(String yaml, String key, Object value) {
    return parse(yaml).textWith(yaml, key, value);
  }

  private YamlValue parse(String yaml) {
    return YamlValue.parse(yaml, file.toString(), file);
  }

  private void save(String edited) throws IOException {
    try {
      ClusterReader.read(parse(edited), file);
    } catch (BadInputException e) {
      throw new IOException(
          file + " is left as it is, since its YAML would not survive the edit", e);
    }
    if (!YamlValue.readText(file).equals(text)) {
      throw new IOException(file + " was edited meanwhile, and is left as it is");
    }
    AtomicFiles.rewrite(file, edited.getBytes(UTF_8));
  }
}
