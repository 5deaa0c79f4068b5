package com.lumendome.node.tickets;

import com.lumendome.node.control.ControlLog;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;

/** Lets the log's simulation do the duties of {@link LostSales}. */
public final class LostSalesDoor {
  private LostSalesDoor() {}

  public static Function<AccessState, List<AccessChange>> ofMember(ControlLog log) {
    return LostSales.noteUnsureStart(log::startedUnsure, log::index);
  }

  /** The origin signs with the last of the keys. */
  public static Function<AccessState, List<AccessChange>> ofOrigin(
      ControlLog log, String origin, List<String> keyIds) {
    return _ -> LostSales.keepKeys(log, origin, keyIds, keyIds.getLast(), Instant.EPOCH);
  }

  public static boolean keysAreKept(ControlLog log, String origin) {
    return LostSales.keysAreKept(log, origin);
  }
}
