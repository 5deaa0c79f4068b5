package com.lumendome.edge.cache.machine.show;

import com.lumendome.media.Digest;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The shows that are open or opening, and those that the origins have denied. */
public final class ShowTable {
  /** Briefly, since the show may be about to be published. */
  public static final long UNKNOWN_MS = 2_000;

  /** For this long no copy on the disk or at a neighbor can open a show that was denied. */
  private static final long DENIED_MS = 600_000;

  /** A show goes when it has nothing in memory, and the site has not held it for this long. */
  private static final long IDLE_MS = 60_000;

  private final Map<Digest, ShowLoader> loaders = new LinkedHashMap<>();
  private final Map<Digest, Long> deniedAtMs = new HashMap<>();
  private final ShowLoader.Tools tools;
  private Predicate<Digest> refused = _ -> false;

  // Replaced whole, for the site's thread.
  private volatile Map<Digest, CachedShow> open = Map.of();
  private volatile Set<Digest> unknown = Set.of();

  public ShowTable(ShowLoader.Tools tools) {
    this.tools = tools;
    tools.time().after(IDLE_MS, this::sweep);
  }

  /** Any thread may ask. */
  public @Nullable CachedShow find(Digest id) {
    return open.get(id);
  }

  /** Any thread may ask. */
  public boolean isUnknown(Digest id) {
    return unknown.contains(id);
  }

  public void refuse(Predicate<Digest> shows) {
    refused = shows;
  }

  public ShowLoader loader(Digest id) {
    if (refused.test(id)) {
      ShowLoader closed = new ShowLoader(id, tools, this);
      closed.close();
      return closed;
    }
    return loaders.computeIfAbsent(id, _ -> new ShowLoader(id, tools, this));
  }

  public Collection<ShowLoader> loaders() {
    return loaders.values();
  }

  /** Of each show that has been watched since the last call. */
  public Map<Digest, Long> takeWatchedSeconds() {
    Map<Digest, Long> seconds = new HashMap<>();
    loaders.forEach((id, loader) -> seconds.put(id, loader.playheads.takeSeconds()));
    seconds.values().removeIf(count -> count == 0);
    return seconds;
  }

  boolean wasDenied(Digest id) {
    return deniedAtMs.containsKey(id);
  }

  void opened(CachedShow show) {
    show.held = true;
    Map<Digest, CachedShow> more = new HashMap<>(open);
    more.put(show.id, show);
    open = more;
    deniedAtMs.remove(show.id);
    publishUnknown();
  }

  /** Its files stay: an origin that has lost its disk may get the same show back. */
  void deny(Digest id) {
    deny(id, tools.time().nowMs());
  }

  /** Unlike a denial, it lets the next viewer ask the origins at once: the show may be back. */
  public void forget(Digest id) {
    deny(id, tools.time().nowMs() - UNKNOWN_MS);
  }

  private void deny(Digest id, long atMs) {
    ShowLoader loader = loaders.get(id);
    remove(id);
    deniedAtMs.put(id, atMs);
    publishUnknown();
    tools.time().after(UNKNOWN_MS, this::publishUnknown);
    if (loader != null) {
      loader.close();
    }
  }

  private void remove(Digest id) {
    loaders.remove(id);
    Map<Digest, CachedShow> fewer = new HashMap<>(open);
    fewer.remove(id);
    open = fewer;
  }

  private void publishUnknown() {
    long sinceMs = tools.time().nowMs() - UNKNOWN_MS;
    unknown =
        deniedAtMs.entrySet().stream()
            .filter(denial -> denial.getValue() > sinceMs)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  private void sweep() {
    loaders.values().stream().filter(ShowLoader::isIdle).toList().forEach(idle -> remove(idle.id));
    deniedAtMs.values().removeIf(atMs -> tools.time().nowMs() - atMs > DENIED_MS);
    tools.time().after(IDLE_MS, this::sweep);
  }
}
