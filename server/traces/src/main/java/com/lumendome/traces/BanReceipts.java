package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.NamelessBan;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Issues and checks proof that a group once held a viewer's delete. Sites keep the receipts, and
 * hand them back to stores that run on older copies of their disks. No other lineage accepts them,
 * so a site's folder erases nobody in another cluster, unless one began on copies of the other's
 * disks.
 *
 * <pre>
 * receipt ISSUER KEY SEAL     a receipt; the key is that of the {@link NamelessBan}
 * ISSUER-FINGERPRINT          the tag of a list that holds all the receipts of a store
 * </pre>
 *
 * @param lineage that of the group's disks, or 0 if this one has none, and so issues nothing
 */
public record BanReceipts(long lineage) {
  private static final String RECEIPT = "receipt ";
  private static final int SEAL_DIGITS = 16;

  /** Those of the kept receipts that the list with this tag should hold, and does not. */
  public static List<String> missingFrom(String tag, Set<String> list, Set<String> kept) {
    String issued = RECEIPT + issuerIn(tag) + " ";
    return kept.stream().filter(key -> key.startsWith(issued) && !list.contains(key)).toList();
  }

  public static boolean haveOneIssuer(String tag, String otherTag) {
    return issuerIn(tag).equals(issuerIn(otherTag));
  }

  public String tag(long fingerprint) {
    return (lineage == 0 ? "" : issuer() + "-") + Long.toHexString(fingerprint);
  }

  public Optional<String> issue(NamelessBan ban) {
    return lineage == 0
        ? Optional.empty()
        : Optional.of(RECEIPT + issuer() + " " + ban.key() + " " + seal(ban.key()));
  }

  /** Empty unless this group has issued the receipt. */
  public Optional<NamelessBan> redeem(String receipt) {
    String[] words = receipt.split(" ", 4);
    return words.length < 4
        ? Optional.empty()
        : NamelessBan.parse(words[2]).filter(ban -> issue(ban).equals(Optional.of(receipt)));
  }

  /** Empty for a store that issues nothing, such as one of version 0.6.0. */
  private static String issuerIn(String tag) {
    return tag.substring(0, Math.max(0, tag.indexOf('-')));
  }

  private String issuer() {
    return seal("issuer");
  }

  private String seal(String text) {
    return Digest.of((lineage + " " + text).getBytes(UTF_8)).toString().substring(0, SEAL_DIGITS);
  }
}
