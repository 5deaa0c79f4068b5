package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.media.Digest;
import java.util.List;

/** A neighbor's question and its answer, for tests of a whole site. */
public final class Inquiries {
  private Inquiries() {}

  public static byte[] ask() {
    return SteeringCodec.encode(new SteeringMessage.Inquiry(SteeringMode.PRICE));
  }

  /** How many guests a site's answer offers to take. */
  public static int guests(byte[] quote) {
    return ((SteeringMessage.Quote) SteeringCodec.decode(quote)).guests();
  }

  /** Offers one of the sender's own viewers, at any price. */
  public static byte[] propose(String viewer, Digest show) {
    SteeringMessage.Past past = new SteeringMessage.Past("", 3, new MoveHistories().of(viewer, 0));
    SteeringMessage.Candidate one =
        new SteeringMessage.Candidate(viewer, show, 150_000, 0, 20, 1_000, past);
    return SteeringCodec.encode(new SteeringMessage.Proposal(1, false, List.of(one)));
  }
}
