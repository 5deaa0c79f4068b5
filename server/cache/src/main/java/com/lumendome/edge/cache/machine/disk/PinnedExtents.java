package com.lumendome.edge.cache.machine.disk;

import com.lumendome.edge.cache.machine.port.ExtentName;
import com.lumendome.media.Digest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Which of one disk's extents are pinned, and how much they take. */
final class PinnedExtents {
  private final Map<ExtentName, Long> sizes = new HashMap<>();
  private List<Pin> ranked = List.of();
  private Set<Digest> shows = Set.of();
  private Predicate<ExtentName> isOwn = _ -> true;
  private long bytes;

  /** The caller must then count again the extents of the old shows and the new. */
  void use(List<Pin> highestFirst, Predicate<ExtentName> isOwn) {
    ranked = highestFirst;
    shows = new LinkedHashSet<>(ranked.stream().map(Pin::show).toList());
    this.isOwn = isOwn;
  }

  Set<Digest> shows() {
    return shows;
  }

  long bytes() {
    return bytes;
  }

  /** Whether the extent is pinned, or would be if it were here. */
  boolean covers(ExtentName name) {
    return shows.contains(name.show())
        && (name.kind() == ExtentName.Kind.SHOW_FILES || isOwn.test(name));
  }

  boolean has(ExtentName name) {
    return sizes.containsKey(name);
  }

  void count(ExtentName name, long byteCount) {
    remove(name);
    if (covers(name)) {
      sizes.put(name, byteCount);
      bytes += byteCount;
    }
  }

  void remove(ExtentName name) {
    Long before = sizes.remove(name);
    bytes -= before == null ? 0 : before;
  }

  /** The pinned shows that give way to this one, the first to go first. */
  List<Digest> displacedBy(Digest show) {
    int rank = ranked.indexOf(new Pin(show, true));
    return rank < 0
        ? List.of()
        : ranked.stream().skip(rank + 1L).map(Pin::show).toList().reversed();
  }
}
