package com.lumendome.state.catalogue;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.time.Instant;
import java.util.regex.Pattern;

/**
 * A show that is played at a set time, by all its viewers in step.
 *
 * @param show its id
 * @param startMs when its first picture is shown, since 1970
 * @param clock the origin in whose time that is, so that no two clocks need agree
 * @param lobbyS for how long before the start viewers are let in
 * @param unlisted whether it is private: known only to those who are told its name
 */
public record Showing(
    String name, String show, long startMs, String clock, int lobbyS, boolean unlisted) {
  public static final int USUAL_LOBBY_S = 600;

  /** A viewer in the lobby takes a place at a site. */
  public static final int MAX_LOBBY_S = 7_200;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,63}");

  public Showing {
    Json.requirePresent(name, show, clock);
    checkName(name);
    if (lobbyS < 0 || lobbyS > MAX_LOBBY_S) {
      throw new BadInputException("a lobby lasts 0 to " + MAX_LOBBY_S + " s, not " + lobbyS);
    }
  }

  public static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new BadInputException(
          "a showing's name is 1 to 64 of A-Z, a-z, 0-9, '_', '.' and '-', and begins with a letter or digit");
    }
  }

  public Instant start() {
    return Instant.ofEpochMilli(startMs);
  }
}
