package com.lumendome.edge.site.link;

import com.lumendome.media.Digest;
import com.lumendome.media.range.ShowRange;
import java.util.Optional;

/**
 * What a connection's ticket allows, and what its viewing is recorded under.
 *
 * @param firstCamera empty unless the ticket has several
 * @param order the shop's number, or empty
 * @param country of the viewer's address, or empty if the site's table does not say
 */
public record Sale(Optional<Digest> firstCamera, ShowRange range, String order, String country) {
  public static final Sale PLAIN = new Sale(Optional.empty(), ShowRange.WHOLE, "", "");
}
