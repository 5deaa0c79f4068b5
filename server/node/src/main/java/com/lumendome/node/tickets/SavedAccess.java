package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps on disk: the fields of its {@link AccessRules}, and some that earlier versions
 * neither write nor read.
 *
 * @param partial true if the node has not caught up since its disk was empty
 * @param clockOffsetsMs how far each origin's clock was ahead of this machine's
 * @param clocksPassedMs a time that each origin's clock had passed
 * @param groupChange a registrar's; see {@link FirstRegistrars#lastChange}
 * @param checksum of the rules and {@code partial}; only in the file. A rule that a disk has raised
 *     would otherwise spread to every node, and stay for good
 */
record SavedAccess(
    Map<String, Long> viewers,
    Map<String, Listing> shows,
    Map<String, KeyUse> keys,
    @Nullable Boolean partial,
    @Nullable Map<String, Long> clockOffsetsMs,
    @Nullable Map<String, Long> clocksPassedMs,
    @Nullable String groupChange,
    @Nullable String checksum) {
  static final SavedAccess NONE = of(AccessRules.NONE, true, Map.of(), Map.of(), null);

  static SavedAccess of(
      AccessRules rules,
      boolean partial,
      Map<String, Long> clockOffsetsMs,
      Map<String, Long> clocksPassedMs,
      @Nullable String groupChange) {
    return new SavedAccess(
        rules.viewers(),
        rules.shows(),
        rules.keys(),
        partial,
        clockOffsetsMs,
        clocksPassedMs,
        groupChange,
        null);
  }

  /** Throws {@link BadInputException} if it is damaged. */
  static SavedAccess parse(byte[] json) {
    SavedAccess saved = Json.read(json, SavedAccess.class);
    if (saved.checksum != null && !saved.checksum.equals(saved.rightChecksum())) {
      throw new BadInputException("its checksum is wrong");
    }
    return of(
        saved.rules(),
        !saved.isIntact(),
        Objects.requireNonNullElse(saved.clockOffsetsMs, Map.of()),
        Objects.requireNonNullElse(saved.clocksPassedMs, Map.of()),
        saved.groupChange);
  }

  byte[] toJson() {
    return Json.write(
        new SavedAccess(
            viewers,
            shows,
            keys,
            partial,
            clockOffsetsMs,
            clocksPassedMs,
            groupChange,
            rightChecksum()));
  }

  private String rightChecksum() {
    return Digest.of(Json.write(List.of(rules(), isIntact()))).toString();
  }

  /** Whether nothing but the passing of time sets the two apart. */
  boolean isAsGoodAs(SavedAccess other) {
    return other.equals(
        new SavedAccess(
            viewers,
            shows,
            keys,
            partial,
            clockOffsetsMs,
            other.clocksPassedMs,
            groupChange,
            checksum));
  }

  AccessRules rules() {
    return new AccessRules(viewers, shows, keys);
  }

  boolean isIntact() {
    return !Boolean.TRUE.equals(partial);
  }
}
