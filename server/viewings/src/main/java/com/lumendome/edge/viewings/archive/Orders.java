package com.lumendome.edge.viewings.archive;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The numbers of the orders whose tickets one viewing has used, the latest last. */
public final class Orders {
  /** Past this the oldest go, but for the first. */
  private static final int MOST = 64;

  private Orders() {}

  /** {@code next} is empty for a ticket that has no number. */
  public static List<String> followedBy(List<String> orders, String next) {
    if (next.isEmpty() || next.equals(latest(orders))) {
      return orders;
    }
    List<String> all = new ArrayList<>(orders);
    all.remove(next);
    all.add(next);
    if (all.size() > MOST) {
      all.remove(1);
    }
    return all;
  }

  public static @Nullable String latest(List<String> orders) {
    return orders.isEmpty() ? null : orders.getLast();
  }

  public static List<String> earlier(List<String> orders) {
    return List.copyOf(orders.subList(0, Math.max(0, orders.size() - 1)));
  }
}
