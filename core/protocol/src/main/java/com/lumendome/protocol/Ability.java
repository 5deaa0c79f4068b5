package com.lumendome.protocol;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Something that a client can do beyond the protocol's first version. It names each in its URL, in
 * lower case, and a site sends it nothing that it has not asked for in this way.
 */
public enum Ability {
  /** This connection is to be held ready, until the client starts to play on it. */
  STANDBY,

  /** This site is the client's home, and may ask it to move to a neighbor. */
  STEER,

  /** The client was asked to move here. A site that has kept no place for it refuses it. */
  INVITED,

  /**
   * The client gets base layer here without bidding, and from the middle of a segment. The site
   * tells it its pace, and makes the connection a standby where it would have closed it.
   */
  HEDGE,

  /** The client follows a move to any site: from one host to another, and past the neighbors. */
  ROAM,

  /** The client reports what its viewer gets. The site asks it to, and tells it tiles' PSNRs. */
  REPORT,

  /** The client also reports while it waits for a welcome, each time that the site asks. */
  WAIT,

  /** The client takes refuges in a list of their own, and not among the neighbors. */
  REFUGES,

  /** The client asks again at once when a site that has refused it says that it is its turn. */
  QUEUE,

  /** The client prefers its ticket's twin, which is the same film in AV1. */
  AV1,

  /** The client understands a pace which says that the site's sources are crowded. */
  CROWDED,

  /** The client only asks where it should play. The site answers, and closes the connection. */
  ROUTE,

  /**
   * The fleet has chosen this site as the client's home, so it is steered only for a large gain.
   */
  ROUTED,

  /** The client plays a showing in step with its other viewers. The site tells it the start. */
  SHOWING,

  /** The client skips padding. */
  PADDING,
  /** The client uploads on a standby, and the site answers there. */
  UPLOAD,

  /** The client plays shows whose manifest says {@code video3}. A site refuses any other those. */
  VIDEO3,

  /** The client's decoders need tiles sooner than usual. */
  EARLY,

  /**
   * The client knows the show's GOPs, so its hello names the very segment to begin with. Another
   * that lacks its position's segment is sent that GOP from its start.
   */
  GOPS,

  /** The client keeps within its ticket's range. A site refuses such a ticket from any other. */
  RANGE,

  /** The client's reports name the parts that it has played, once the site has asked for them. */
  PARTS,
  ;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Reads {@code word,word}. Unknown words are those of a newer client, and are ignored. */
  public static Set<Ability> parse(String words) {
    List<String> named = List.of(words.split(",", -1));
    return Set.copyOf(
        Arrays.stream(values()).filter(it -> named.contains(it.word())).collect(toSet()));
  }

  public static String words(Set<Ability> abilities) {
    return abilities.stream().sorted().map(Ability::word).collect(joining(","));
  }
}
