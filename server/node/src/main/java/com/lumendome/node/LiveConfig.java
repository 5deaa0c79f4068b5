package com.lumendome.node;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.KeptMap;
import com.lumendome.config.LastGoodCopy;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.RunningCluster;
import com.lumendome.host.Followed;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.NodeTls;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Tickets;
import com.lumendome.keys.ViewerTls;
import com.lumendome.media.Digest;
import com.lumendome.transport.peers.Membership;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's reading of the cluster file and keys. Each part is followed by itself, so one that is
 * wrong, or that waits for a restart, never keeps a replaced credential or a removed node alive.
 */
final class LiveConfig {
  private static final Logger LOG = LoggerFactory.getLogger(LiveConfig.class);

  private final Path file;
  private final String id;
  private final List<Path> keyFiles;
  private final Followed<ClusterFile> ownFile;
  private final Followed<RunningCluster> cluster;
  private final Map<Privilege, Followed<List<Digest>>> tokenDigests =
      new EnumMap<>(Privilege.class);
  private final Followed<Optional<NodeTls>> nodeTls;
  private final Followed<Optional<ViewerTls>> viewerTls;
  private final Followed<Tickets> tickets;
  private final List<Followed<ClusterFile>> listeners = new CopyOnWriteArrayList<>();
  private final MapInForce maps;
  private volatile Membership membership;
  private volatile NodeStatus.MapUsed mapUsed;
  private volatile String settingsDigest;
  private volatile Optional<String> ignoredEdit = Optional.empty();

  /** It is shown as {@link #mapUsed} only once the listeners have acted on it. */
  private NodeStatus.MapUsed mapTaken;

  private MapEdition edition;
  private Object fileStamp;
  private List<Object> keyStamps;

  LiveConfig(Path file, String id, Role role) {
    this.file = file;
    this.id = id;
    fileStamp = Folders.stamp(file);
    ClusterFile own = new LastGoodCopy(file).readAndKeep();
    maps = new MapInForce(file, own, id, KeptMap.of(own, id)::write);
    edition = maps.save();
    ClusterFile first = maps.choose(own, edition);
    mapTaken = NodeStatus.MapUsed.of(first);
    mapUsed = mapTaken;
    settingsDigest = first.settingsDigest();
    Member self = first.member(id, role);
    Keys keys = new Keys(first.settings().keys());
    Optional<Member> certified = Optional.of(self).filter(_ -> first.settings().tls());
    Optional<Member> site = certified.filter(_ -> role == Role.EDGE);
    certified.ifPresent(_ -> NodeTls.awaitClock(keys, self));
    keyFiles = keys.filesOf(self);
    keyStamps = stamps(keyFiles);
    ownFile = new Followed<>(own, _ -> new LastGoodCopy(file).readAndKeep());
    cluster =
        new Followed<>(
            RunningCluster.asStarted(first),
            running -> {
              ClusterFile edited = maps.choose(ownFile.get(), edition);
              settingsDigest = edited.settingsDigest();
              RunningCluster next = running.edited(edited, id);
              mapTaken = NodeStatus.MapUsed.of(edited);
              return next;
            });
    for (Privilege each : Privilege.values()) {
      tokenDigests.put(each, new Followed<>(keys.tokenDigests(each), _ -> keys.tokenDigests(each)));
    }
    nodeTls =
        new Followed<>(
            certified.map(_ -> NodeTls.read(keys, self)),
            old -> old.map(_ -> NodeTls.read(keys, self)));
    viewerTls =
        new Followed<>(
            site.map(_ -> ViewerTls.read(keys, self)),
            old -> old.map(_ -> ViewerTls.readReplacement(keys, self)));
    tickets = new Followed<>(tickets(keys), _ -> tickets(keys));
    membership = assemble();
  }

  Membership membership() {
    return membership;
  }

  Tickets tickets() {
    return tickets.get();
  }

  String settingsDigest() {
    return settingsDigest;
  }

  MapInForce maps() {
    return maps;
  }

  NodeStatus.MapUsed mapUsed() {
    return mapUsed;
  }

  Optional<String> ignoredEdit() {
    return ignoredEdit;
  }

  void onChange(Consumer<ClusterFile> listener) {
    listeners.add(
        new Followed<>(
            membership.cluster(),
            _ -> {
              listener.accept(membership.cluster());
              return membership.cluster();
            }));
  }

  /** Reads again whatever has changed. Called from one thread. */
  void refresh() {
    Object fileNow = Folders.stamp(file);
    List<Object> keysNow = stamps(keyFiles);
    MapEdition before = edition;
    edition = maps.save();
    boolean edited = ownFile.refresh(!fileNow.equals(fileStamp));
    boolean changed = cluster.refresh(edited || !edition.equals(before));
    for (Followed<?> part : keyParts()) {
      changed |= part.refresh(!keysNow.equals(keyStamps));
    }
    fileStamp = fileNow;
    keyStamps = keysNow;
    if (changed) {
      membership = assemble();
    }
    for (Followed<ClusterFile> listener : listeners) {
      listener.refresh(changed);
    }
    Optional<String> problems = problems();
    if (problems.isPresent() && !problems.equals(ignoredEdit)) {
      LOG.warn("ignoring an edit: {}", problems.get());
    } else if (changed) {
      LOG.info(
          "now using {}",
          edition.equals(before)
              ? "the edited cluster file and keys"
              : "map " + membership.cluster().mapVersion());
    }
    ignoredEdit = problems;
    mapUsed = mapTaken;
  }

  private List<Followed<?>> keyParts() {
    List<Followed<?>> parts = new ArrayList<>(tokenDigests.values());
    parts.addAll(List.of(nodeTls, viewerTls, tickets));
    return parts;
  }

  private Membership assemble() {
    Map<Digest, Privilege> privileges = new HashMap<>();
    tokenDigests.forEach(
        (privilege, digests) ->
            digests.get().forEach(digest -> privileges.putIfAbsent(digest, privilege)));
    return new Membership(cluster.get(), id, privileges, nodeTls.get(), viewerTls.get());
  }

  private Optional<String> problems() {
    List<Followed<?>> parts = new ArrayList<>(List.of(ownFile, cluster));
    parts.addAll(keyParts());
    parts.addAll(listeners);
    List<String> waiting = cluster.get().waiting();
    String restart = "a change of " + String.join(", ", waiting) + " needs a restart of " + id;
    String all =
        Stream.concat(
                Stream.concat(
                    parts.stream().flatMap(part -> part.problem().stream()), maps.problems()),
                waiting.isEmpty() ? Stream.empty() : Stream.of(restart))
            .distinct()
            .collect(Collectors.joining("; "));
    return all.isEmpty() ? Optional.empty() : Optional.of(all);
  }

  private static Tickets tickets(Keys keys) {
    return new Tickets(keys, InstantSource.system());
  }

  private static List<Object> stamps(List<Path> files) {
    return files.stream().map(Folders::stamp).toList();
  }
}
