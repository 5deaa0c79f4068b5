package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;

/**
 * Names one revocation of a viewer. A sale that carries it comes after that revocation, whatever
 * the origin has heard and whatever any clock says.
 */
public record Receipt(String viewer, long serial) {
  /** Throws {@link BadInputException} unless it is the {@link #text} of one for this viewer. */
  public static Receipt parse(String viewer, String text) {
    if (text.matches("[0-9]{1,18}-.*")) {
      Receipt receipt = new Receipt(viewer, Long.parseLong(text.substring(0, text.indexOf('-'))));
      if (receipt.text().equals(text)) {
        return receipt;
      }
    }
    throw new BadInputException("a receipt is not one that 'lumen revoke' printed for that viewer");
  }

  /** It has check digits, since a serial that is too high would outlive later revocations. */
  public String text() {
    String check = Digest.of((serial + " " + viewer).getBytes(UTF_8)).toString();
    return serial + "-" + check.substring(0, 8);
  }
}
