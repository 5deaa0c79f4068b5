package com.lumendome.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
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

  /** The same, with its nodes' folders as they are written. */
  public ClusterFile asWritten() {
    return ClusterReader.asWritten(cluster, parse(text));
  }

  /** Returns where the text as it was is kept. */
  public Path setMap(MapEdition edition) throws IOException {
    ClusterFile next = asWritten().withMapAsWritten(edition, file);
    String edited = text;
    Map<String, List<Map<String, Object>>> before = ClusterWriter.mapOf(asWritten());
    Map<String, Map<String, Object>> own = MapChanges.entries(asWritten());
    own.keySet().removeIf(id -> !Files.exists(KeptMap.of(cluster, id).file()));
    Map<String, List<Map<String, Object>>> after = ClusterWriter.mapOf(next);
    after.replaceAll((_, entries) -> entries.stream().map(it -> withLocalKeys(it, own)).toList());
    for (Map.Entry<String, ?> part : after.entrySet()) {
      if (!part.getValue().equals(before.get(part.getKey()))) {
        edited = with(edited, part.getKey(), part.getValue());
      }
    }
    Path former = file.resolveSibling(file.getFileName() + ".before-map-" + edition.version());
    AtomicFiles.writePrivate(former, text.getBytes(UTF_8));
    save(edited);
    return former;
  }

  /** A node that runs from this machine's file keeps the folders that the map does not state. */
  private static Map<String, Object> withLocalKeys(
      Map<?, ?> entry, Map<String, Map<String, Object>> own) {
    Map<String, Object> merged = new LinkedHashMap<>();
    entry.forEach((key, value) -> merged.put(key.toString(), value));
    String key = entry.containsKey("edges") ? "edges" : "members";
    if (entry.get(key) instanceof List<?> nodes) {
      merged.put(key, nodes.stream().map(it -> withLocalKeys((Map<?, ?>) it, own)).toList());
    } else {
      own.getOrDefault(String.valueOf(entry.get("id")), Map.of()).entrySet().stream()
          .filter(it -> ClusterWriter.LOCAL_KEYS.contains(it.getKey()))
          .forEach(it -> merged.putIfAbsent(it.getKey(), it.getValue()));
    }
    return merged;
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
