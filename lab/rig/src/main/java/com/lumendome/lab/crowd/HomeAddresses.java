package com.lumendome.lab.crowd;

import com.lumendome.media.Digest;
import java.nio.charset.StandardCharsets;

/**
 * Gives each site an address from the range for documentation. A viewer's ticket is sold to that of
 * its nearest site, which is how the front door learns where the viewer is.
 */
public final class HomeAddresses {
  private HomeAddresses() {}

  static String of(String site) {
    String hex = Digest.of(site.getBytes(StandardCharsets.UTF_8)).toString();
    return "2001:db8" + hex.substring(0, 24).replaceAll("....", ":$0");
  }

  /** The site's line in {@code address_ranges}. */
  public static String range(String site) {
    return of(site) + "/128," + site;
  }
}
