package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.http.Json;
import com.lumendome.node.keys.FirstRegistrars;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.node.tickets.RecalledClocks.Floors;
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
 * @param clockFloors the same, against the monotonic clock of the boot in which it was saved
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
    @Nullable Floors clockFloors,
    @Nullable String groupChange,
    @Nullable String checksum) {
  static final SavedAccess NONE = of(AccessRules.NONE, true, Map.of(), Map.of(), null, null);

  static SavedAccess of(
      AccessRules rules,
      boolean partial,
      Map<String, Long> clockOffsetsMs,
      Map<String, Long> clocksPassedMs,
      @Nullable Floors clockFloors,
      @Nullable String groupChange) {
    return new SavedAccess(
        rules.viewers(),
        rules.shows(),
        rules.keys(),
        partial,
        clockOffsetsMs,
        clocksPassedMs,
        clockFloors,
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
        saved.clockFloors,
        saved.groupChange);
  }

  byte[] toJson() {
    return Json.write(with(clocksPassedMs, clockFloors, rightChecksum()));
  }

  private String rightChecksum() {
    return Digest.of(Json.write(List.of(rules(), isIntact()))).toString();
  }

  /** The floors differ a little at each reading of a clock, which is worth no write. */
  boolean saysTheSameAs(SavedAccess other) {
    return other.equals(with(clocksPassedMs, other.clockFloors, checksum));
  }

  /** Whether nothing but the passing of time sets the two apart. */
  boolean isAsGoodAs(SavedAccess other) {
    return other.equals(with(other.clocksPassedMs, other.clockFloors, checksum));
  }

  private SavedAccess with(
      @Nullable Map<String, Long> passedMs, @Nullable Floors floors, @Nullable String sum) {
    return new SavedAccess(
        viewers, shows, keys, partial, clockOffsetsMs, passedMs, floors, groupChange, sum);
  }

  AccessRules rules() {
    return new AccessRules(viewers, shows, keys);
  }

  boolean isIntact() {
    return !Boolean.TRUE.equals(partial);
  }
}
