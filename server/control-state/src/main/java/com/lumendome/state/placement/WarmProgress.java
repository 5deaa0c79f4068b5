package com.lumendome.state.placement;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.jspecify.annotations.Nullable;

/**
 * How one ordered show stands at one edge.
 *
 * @param done its segments that are there, or are a sibling's to keep
 * @param percent of this edge's own part
 * @param hindrance why it is neither whole nor under way
 * @param lacksRoom whether the operator must act on that
 * @param stopped whether that will last for a while
 */
public record WarmProgress(
    String id,
    String title,
    int done,
    int total,
    int percent,
    boolean underWay,
    @Nullable String hindrance,
    boolean lacksRoom,
    boolean stopped) {
  /**
   * A GET lists them. With {@code index}, it first waits for that entry of the log, and with {@code
   * shows} it has only those ids.
   */
  public static final String PATH = "/v1/warm";

  public static final String REPLACED = "replaced";

  @JsonIgnore
  public boolean isWhole() {
    return !underWay && hindrance == null;
  }
}
