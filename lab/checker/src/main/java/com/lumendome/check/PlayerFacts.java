package com.lumendome.check;

import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Word;

/** A player's name, and its first line. */
record PlayerFacts(
    String name, String viewer, String show, double linkMbps, long roundTripUs, String clock) {
  static PlayerFacts read(String name, Cursor in) {
    if (in.word() != Word.PLAYER) {
      throw in.error("the first line of " + name + " must be 'player'");
    }
    String viewer = in.name();
    String show = in.show();
    double linkMbps = in.decimal();
    long roundTripUs = (long) (in.decimal() * 1e3);
    PlayerFacts facts = new PlayerFacts(name, viewer, show, linkMbps, roundTripUs, in.name());
    in.endLine();
    return facts;
  }
}
