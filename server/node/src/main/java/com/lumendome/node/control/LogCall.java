package com.lumendome.node.control;

import com.lumendome.node.http.Access;
import com.lumendome.node.http.Json;
import org.jspecify.annotations.Nullable;

/** A question that nodes answer at {@code POST /v1/control/NAME}, in JSON, and who may ask it. */
record LogCall<Q, A>(String name, Access access, Class<Q> question, Class<A> answer) {
  /** A node passes this on towards the leader, if {@code hops} is above 0. */
  record Read(int hops) {}

  record Propose(LogChange change, int hops) {
    Propose {
      Json.requirePresent(change);
    }
  }

  /**
   * @param uncommitted whether a member should also give what it does not know to be committed
   * @param holdMs how long the answer may wait for a new entry
   */
  record Feed(LogPosition after, boolean uncommitted, int holdMs) {
    Feed {
      Json.requirePresent(after);
    }
  }

  record Piece(long snapshotIndex, int offset) {}

  record Rebuild(@Nullable String from, boolean skipSilent) {}

  static final LogCall<RaftLetter, Boolean> RAFT =
      new LogCall<>("raft", Access.REGISTRAR, RaftLetter.class, Boolean.class);
  static final LogCall<Read, LogPosition> READ =
      new LogCall<>("read", Access.NODE_OR_OPERATOR, Read.class, LogPosition.class);
  static final LogCall<Propose, ControlState.Applied> PROPOSE =
      new LogCall<>("propose", Access.NODE_OR_OPERATOR, Propose.class, ControlState.Applied.class);
  static final LogCall<Feed, FeedPage> FEED =
      new LogCall<>("feed", Access.NODE, Feed.class, FeedPage.class);
  static final LogCall<Piece, byte[]> PIECE =
      new LogCall<>("piece", Access.NODE, Piece.class, byte[].class);
  static final LogCall<Boolean, LogStanding> STANDING =
      new LogCall<>("standing", Access.NODE_OR_METRICS, Boolean.class, LogStanding.class);
  static final LogCall<Rebuild, String> REBUILD =
      new LogCall<>("rebuild", Access.OPERATOR, Rebuild.class, String.class);

  String path() {
    return "/v1/control/" + name;
  }
}
