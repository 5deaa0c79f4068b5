package com.lumendome.control.wire;

import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogPosition;
import com.lumendome.host.Json;
import com.lumendome.transport.http.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A question that nodes answer at {@code POST /v1/control/NAME}, in JSON, and who may ask it. */
public record LogCall<Q, A>(String name, Access access, Class<Q> question, Class<A> answer) {
  /** A node passes this on towards the leader, if {@code hops} is above 0. */
  public record Read(int hops) {}

  public record Propose(LogChange change, int hops) {
    public Propose {
      Json.requirePresent(change);
    }
  }

  /**
   * Asks for the entries after a position.
   *
   * @param uncommitted whether a member should also give what it does not know to be committed
   * @param holdMs how long the answer may wait for a new entry
   */
  public record Feed(LogPosition after, boolean uncommitted, int holdMs) {
    public Feed {
      Json.requirePresent(after);
    }
  }

  /** Asks for these parts of the state, as they are after a linearizable read. */
  public record View(List<String> parts) {
    public View {
      Json.requirePresent(parts);
    }
  }

  /** A follower that finds no leader says that it exists, since a restored map may lack it. */
  public record Knock(String node, LogPosition last) {
    public Knock {
      Json.requirePresent(node, last);
    }
  }

  public record Piece(long snapshotIndex, int offset) {}

  public record Rebuild(@Nullable String from, boolean skipSilent) {}

  /** Tells a member that another has begun a generation at {@code first}, after that halt. */
  public record Adopt(String member, LogPosition first, long halt) {
    public Adopt {
      Json.requirePresent(member, first);
    }
  }

  public static final LogCall<RaftLetter, Boolean> RAFT =
      new LogCall<>("raft", Access.REGISTRAR, RaftLetter.class, Boolean.class);
  public static final LogCall<Read, LogPosition> READ =
      new LogCall<>("read", Access.NODE_OR_OPERATOR, Read.class, LogPosition.class);
  public static final LogCall<Propose, ControlState.Applied> PROPOSE =
      new LogCall<>("propose", Access.NODE_OR_OPERATOR, Propose.class, ControlState.Applied.class);
  public static final LogCall<Feed, FeedPage> FEED =
      new LogCall<>("feed", Access.NODE, Feed.class, FeedPage.class);
  public static final LogCall<View, LogExcerpt> VIEW =
      new LogCall<>("view", Access.NODE_OR_OPERATOR, View.class, LogExcerpt.class);
  public static final LogCall<Piece, byte[]> PIECE =
      new LogCall<>("piece", Access.NODE, Piece.class, byte[].class);
  public static final LogCall<Boolean, LogStanding> STANDING =
      new LogCall<>("standing", Access.NODE_OR_METRICS, Boolean.class, LogStanding.class);
  public static final LogCall<Knock, Boolean> KNOCK =
      new LogCall<>("knock", Access.CERTIFIED, Knock.class, Boolean.class);
  public static final LogCall<Rebuild, String> REBUILD =
      new LogCall<>("rebuild", Access.OPERATOR, Rebuild.class, String.class);

  /** Has a member stop voting until the one that asks has ended the rebuild with this id. */
  public static final LogCall<Long, Boolean> HALT =
      new LogCall<>("halt", Access.REGISTRAR, Long.class, Boolean.class);

  public static final LogCall<Adopt, Boolean> ADOPT =
      new LogCall<>("adopt", Access.REGISTRAR, Adopt.class, Boolean.class);

  public String path() {
    return "/v1/control/" + name;
  }
}
