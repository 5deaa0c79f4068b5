package com.lumendome.edge.server.warming;

/**
 * How far an edge has come with one show's base layer.
 *
 * @param share from 0 to 1, of the part that this machine keeps for its site
 * @param isFull whether the edge has no room for that part
 * @param isWanted false once the show has been replaced or unpublished, when no edge fetches it
 */
public record MirroredShow(double share, boolean isFull, boolean isWanted) {

  /** The show's id follows. */
  public static final String PATH = "/v1/mirror/";
}
