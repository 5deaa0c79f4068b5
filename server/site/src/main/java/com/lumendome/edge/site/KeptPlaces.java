package com.lumendome.edge.site;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.ViewerKey;
import com.lumendome.edge.site.session.AdmissionState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The places of viewers that are between two connections, as in a reload or a switch of cameras.
 * They stay booked, so they are bounded as all places are.
 */
final class KeptPlaces {
  /** Until then, a report that names the viewer may be older than its stay here. */
  private static final long STALE_NAMES_US = 500_000;

  private record Kept(String viewer, long key, AdmissionState place, long fromUs, long untilUs) {}

  private final Map<String, Kept> byViewer = new LinkedHashMap<>();
  private double baseRate;

  int size() {
    return byViewer.size();
  }

  double baseRate() {
    return baseRate;
  }

  LongStream viewerKeys() {
    return byViewer.values().stream().mapToLong(Kept::key);
  }

  void keep(String viewer, AdmissionState place, long nowUs, long forUs) {
    remove(viewer);
    byViewer.put(viewer, new Kept(viewer, ViewerKey.of(viewer), place, nowUs, nowUs + forUs));
    baseRate += place.baseBytesPerSecond;
  }

  @Nullable AdmissionState of(String viewer) {
    Kept kept = byViewer.get(viewer);
    return kept == null ? null : kept.place;
  }

  void remove(String viewer) {
    Kept kept = byViewer.remove(viewer);
    baseRate -= kept == null ? 0 : kept.place.baseBytesPerSecond;
  }

  void expire(long nowUs) {
    drop(kept -> nowUs > kept.untilUs);
  }

  /** A viewer has one place, and the others' machines count it now. */
  void dropThoseElsewhere(NeighborWatch watch, long nowUs) {
    drop(kept -> nowUs - kept.fromUs > STALE_NAMES_US && watch.servedByWellSite(kept.viewer));
  }

  private void drop(Predicate<Kept> which) {
    byViewer.values().removeIf(which);
    baseRate = 0;
    for (Kept kept : byViewer.values()) {
      baseRate += kept.place.baseBytesPerSecond;
    }
  }
}
