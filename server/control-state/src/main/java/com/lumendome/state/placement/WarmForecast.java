package com.lumendome.state.placement;

import com.lumendome.host.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a site says of an order before it is given.
 *
 * @param noRoom why each of its shows would have no room when it is wanted, by id
 * @param evicted the titles that would lose their room, although the order is not one to replace
 * @param unmet those that would have none when they are wanted
 * @param replaced the ids of the shows that it would replace
 * @param mostWatched the ordered shows on its disks, in the order in which those would keep them
 */
public record WarmForecast(
    Map<String, String> noRoom,
    Set<String> evicted,
    Set<String> unmet,
    Set<String> replaced,
    List<String> mostWatched) {
  /** A site answers a POST of a {@link WarmOrder} here, and changes nothing. */
  public static final String PATH = "/v1/warm-forecast";

  public WarmForecast {
    Json.requirePresent(noRoom, evicted, unmet, replaced, mostWatched);
  }
}
