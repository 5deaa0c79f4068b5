package com.lumendome.node;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.config.Settings;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.Tickets;
import com.lumendome.node.net.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's reading of the cluster file and keys. It follows good edits, and outlives bad ones. */
final class LiveConfig {
  private static final Logger LOG = LoggerFactory.getLogger(LiveConfig.class);

  private final Path file;
  private final String id;
  private final List<Consumer<ClusterFile>> listeners = new CopyOnWriteArrayList<>();
  private volatile Membership membership;
  private volatile Tickets tickets;
  private volatile @Nullable String ignoredEdit;
  private List<Object> stamps;

  LiveConfig(Path file, String id, Role role) {
    this.file = file;
    this.id = id;
    Object fileStamp = stamp(file);
    ClusterFile cluster = ClusterFile.read(file);
    cluster.member(id, role);
    stamps = stamps(fileStamp, cluster, id);
    membership = new Membership(cluster, id);
    tickets = tickets(cluster);
  }

  Membership membership() {
    return membership;
  }

  Tickets tickets() {
    return tickets;
  }

  Optional<String> ignoredEdit() {
    return Optional.ofNullable(ignoredEdit);
  }

  void onChange(Consumer<ClusterFile> listener) {
    listeners.add(listener);
  }

  /** Reads everything again if any file has changed. Called from one thread. */
  void refresh() {
    List<Object> present = stamps(stamp(file), membership.cluster(), id);
    if (present.equals(stamps)) {
      return;
    }
    stamps = present;
    try {
      ClusterFile edited = ClusterFile.read(file);
      Map<String, Object> before = fixedAtStart(membership.cluster());
      fixedAtStart(edited)
          .forEach(
              (name, value) -> {
                if (!value.equals(before.get(name))) {
                  throw new BadInputException("a change of " + name + " needs a restart of " + id);
                }
              });
      Membership fresh = new Membership(edited, id);
      tickets = tickets(edited);
      membership = fresh;
      listeners.forEach(listener -> listener.accept(edited));
      ignoredEdit = null;
      LOG.info("now using the edited cluster file and keys");
    } catch (RuntimeException e) {
      ignoredEdit = e instanceof BadInputException ? e.getMessage() : e.toString();
      LOG.warn("ignoring an edit: {}", ignoredEdit);
    }
  }

  /** What a running node cannot take up: its sockets, its disk, and what its promises rest on. */
  private Map<String, Object> fixedAtStart(ClusterFile cluster) {
    Member self = cluster.member(id);
    Settings settings = cluster.settings();
    Map<String, Object> fixed = new LinkedHashMap<>();
    fixed.put("role", self.role());
    fixed.put("listen", self.listen());
    fixed.put("data", cluster.dataFolder(id));
    fixed.put("keys", settings.keys());
    fixed.put("security", settings.security());
    fixed.put("byte_scale", settings.byteScale());
    fixed.put("lease_ms", settings.leaseMs());
    fixed.put("crowd_map_viewers", settings.crowdMapViewers());
    fixed.put("registrar_groups", cluster.registrarIds());
    fixed.put("trace_groups", cluster.traceIds());
    if (self.role() == Role.EDGE) {
      fixed.put("viewer_listen", cluster.site(id).viewerListen());
      fixed.put("link_mbps", cluster.site(id).linkMbps());
      fixed.put("real_size", cluster.site(id).realSize());
      fixed.put("capacity", cluster.site(id).capacity());
      fixed.put("cache_memory_mb", cluster.site(id).cacheMemoryMb());
      fixed.put("cache_disk_mb", cluster.site(id).cacheDiskMb());
    }
    return fixed;
  }

  private static Tickets tickets(ClusterFile cluster) {
    return new Tickets(new Keys(cluster.settings().keys()), InstantSource.system());
  }

  private static List<Object> stamps(Object fileStamp, ClusterFile cluster, String id) {
    List<Object> stamps = new ArrayList<>(List.of(fileStamp));
    new Keys(cluster.settings().keys())
        .filesOf(cluster.member(id))
        .forEach(key -> stamps.add(stamp(key)));
    return stamps;
  }

  private static Object stamp(Path path) {
    try {
      return Files.readAttributes(path, "unix:ctime,size,ino");
    } catch (IOException absent) {
      return "absent";
    }
  }
}
