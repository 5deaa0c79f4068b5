package com.lumendome.edge.server.warming;

/**
 * How far an edge has come with one show's base layer.
 *
 * @param share from 0 to 1, of the part that this machine keeps for its site
 * @param isFull whether the edge has no room for all base layers
 */
public record MirroredShow(double share, boolean isFull) {

  /** The show's id follows. */
  public static final String PATH = "/v1/mirror/";
}
