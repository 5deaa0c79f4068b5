package com.lumendome.control.wire;

import com.lumendome.transport.http.Access;
import java.util.List;

/** The nodes that knock at a member and are not on its map. They run, and learn of no change. */
public record StrayNodes(List<String> ids) {
  public static final LogCall<Boolean, StrayNodes> CALL =
      new LogCall<>("strays", Access.NODE_OR_METRICS, Boolean.class, StrayNodes.class);

  public StrayNodes {
    ids = List.copyOf(ids);
  }

  /** For the operator. */
  public String complaint() {
    return "these nodes run, but are not on the map, so they learn of no revocation: %s. Stop them, or add them with 'lumen map apply'"
        .formatted(String.join(", ", ids));
  }
}
