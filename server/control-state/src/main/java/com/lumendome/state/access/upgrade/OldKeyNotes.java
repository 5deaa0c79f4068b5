package com.lumendome.state.access.upgrade;

import com.lumendome.control.history.LogPosition;
import com.lumendome.keys.TicketKeys;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.state.access.KeyUse;

/** Release 0.6.1 kept what the {@link KeyLedger} holds as sales, under names that no key has. */
public final class OldKeyNotes {
  private static final String RETIRED = "retired-";
  private static final String DROPPED = "dropped-";
  private static final String LOST_SALES_OF = "lost-sales-of-";
  private static final String KEPT_BY = "lost-sales-kept-by-";

  private OldKeyNotes() {}

  /** Enters the sale under this name into the ledger, if it is such a note. */
  public static void read(String name, KeyUse use, KeyLedger ledger) {
    if (name.startsWith(RETIRED)) {
      ledger.retire(name.substring(RETIRED.length()), false);
    } else if (name.startsWith(DROPPED)) {
      ledger.retire(name.substring(DROPPED.length()), true);
    } else if (name.startsWith(LOST_SALES_OF)) {
      int key = TicketKeys.number(name.substring(LOST_SALES_OF.length()));
      ledger.keep(new KeyLedger.UnknownSales(key, key, use.lastExpiryS()));
    } else if (name.startsWith(KEPT_BY)) {
      ledger.noteStart(name.substring(KEPT_BY.length()), use.noted() / LogPosition.GENERATION, 0);
    }
  }
}
