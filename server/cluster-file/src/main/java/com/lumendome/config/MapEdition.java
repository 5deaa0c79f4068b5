package com.lumendome.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.lumendome.host.Json;
import com.lumendome.host.files.Gzip;
import com.lumendome.media.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * One committed version of the cluster's map.
 *
 * @param cluster the id of the log that committed it
 * @param index where that log has it. A rebuilt log never uses it again, but one on restored disk
 *     images does
 * @param packed the nodes as YAML, in gzip and Base64. Every node is sent it at once
 */
public record MapEdition(String cluster, long index, int version, String packed) {
  public static final MapEdition NONE = new MapEdition("", 0, 0, "");
  public static final int MAX_VERSION = 1_000_000_000;

  public MapEdition {
    Json.requirePresent(cluster, packed);
  }

  private static final String FOUNDING = "# founding\n";

  /** A machine takes a relative folder in it as relative to its own cluster file. */
  public static String pack(ClusterFile cluster) {

    return packText(textOf(cluster));
  }

  /** As {@link #pack}, for the map that nobody has applied, but that the files had. */
  public static String packFounding(ClusterFile cluster) {
    return packText(FOUNDING + textOf(cluster));
  }

  private static String textOf(ClusterFile cluster) {
    return ClusterWriter.yaml(ClusterWriter.mapOf(cluster));
  }

  private static String packText(String yaml) {
    return Base64.getEncoder().encodeToString(Gzip.pack(yaml.getBytes(UTF_8)));
  }

  /** False for none, and for a map of release 0.6.1, which has only origins and sites. */
  @JsonIgnore
  public boolean isWhole() {
    return version > 0 && yaml().contains("\nregistrar_groups:");
  }

  @JsonIgnore
  public boolean isFounding() {
    return version > 0 && yaml().startsWith(FOUNDING);
  }

  /** See {@link ClusterFile#laterGroups}. Only a whole map has any. */
  public List<Set<String>> laterGroups() {
    return parsed().items("registrar_groups").stream()
        .skip(1)
        .map(group -> idsOf(group.items("members").stream()))
        .toList();
  }

  /** The ids of each site's machines. */
  public List<Set<String>> machinesBySite() {
    return parsed().items("sites").stream()
        .map(site -> site.find("edges").map(YamlValue::items).orElse(List.of(site)))
        .map(machines -> idsOf(machines.stream()))
        .toList();
  }

  /** The ids of the origins, registrars and trace stores. */
  public Set<String> nodesOutsideSites() {
    YamlValue map = parsed();
    return idsOf(
        Stream.concat(
            map.items("origins").stream(),
            Stream.of("registrar_groups", "trace_groups")
                .flatMap(key -> map.items(key).stream())
                .flatMap(group -> group.items("members").stream())));
  }

  private YamlValue parsed() {
    return YamlValue.parse(yaml(), "the cluster's map " + version, Path.of("."));
  }

  private static Set<String> idsOf(Stream<YamlValue> nodes) {
    return nodes.map(it -> it.get("id").text()).collect(Collectors.toSet());
  }

  /** Whether this is the map of that file, as it is written. */
  public boolean says(ClusterFile cluster) {
    return yaml().equals((isFounding() ? FOUNDING : "") + textOf(cluster));
  }

  /** Whether a node that has {@code held} must take this, which its cluster has told it of. */
  public boolean replaces(MapEdition held) {
    return index > held.index || (held.index > 0 && !cluster.equals(held.cluster));
  }

  /** Whether no one log can have had both, since a log's versions rise with its indexes. */
  public boolean contradicts(MapEdition other) {
    return index == other.index
        ? !equals(other)
        : Long.signum(index - other.index) != Integer.signum(version - other.version);
  }

  String yaml() {
    try (InputStream in =
        new GZIPInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(packed)))) {
      return new String(in.readNBytes(YamlValue.MAX_BYTES + 1), UTF_8);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException("the cluster's map " + version + " is damaged", e);
    }
  }
}
