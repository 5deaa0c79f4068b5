package com.lumendome.player;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.player.decode.DecoderLimits;
import com.lumendome.protocol.Ability;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a player is to play, and from where.
 *
 * @param show the id that the ticket names
 * @param sites WebSocket URLs with no path: the home site, then any others to try if it is down
 * @param refuges sites in other regions, for when those are down too
 * @param maxLevel the sharpest level to ask for
 * @param keepBytes false for a viewer with no renderer, whose tiles then hold only their digests
 * @param uploadTrace whether the viewer's head trace is saved
 * @param decoders the player bids for no tile that these could not show
 * @param twin the ticket's show in AV1, if the player prefers that
 * @param abilities {@link Ability#ROUTE} to ask the sites for a home first, and {@link
 *     Ability#SHOWING} if the ticket may be for one
 */
public record PlayerConfig(
    String ticket,
    Digest show,
    List<String> sites,
    List<String> refuges,
    int maxLevel,
    boolean keepBytes,
    boolean uploadTrace,
    DecoderLimits decoders,
    @Nullable Digest twin,
    Set<Ability> abilities) {
  public PlayerConfig {
    if (sites.isEmpty()) {
      throw new BadInputException("a player needs the address of at least one site");
    }
    if (maxLevel < 0 || maxLevel > Grid.TOP_LEVEL) {
      throw new BadInputException("levels go from 0 to 5, not " + maxLevel);
    }
    sites = List.copyOf(sites);
    refuges = List.copyOf(refuges);
  }

  /** With no refuges, and decoders that keep up with any view. */
  public PlayerConfig(
      String ticket,
      Digest show,
      List<String> sites,
      int maxLevel,
      boolean keepBytes,
      boolean uploadTrace) {
    this(
        ticket,
        show,
        sites,
        List.of(),
        maxLevel,
        keepBytes,
        uploadTrace,
        DecoderLimits.DEFAULT,
        null,
        Set.of());
  }
}
