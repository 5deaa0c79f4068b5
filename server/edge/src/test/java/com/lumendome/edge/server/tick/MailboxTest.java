package com.lumendome.edge.server.tick;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Pose;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import java.util.List;
import org.junit.jupiter.api.Test;

class MailboxTest {
  private static final ViewerMessage REST = new ViewerMessage.Rest();
  private static final ViewerMessage START =
      new ViewerMessage.Start(
          new Hello(
              1, 2, Hello.Need.NEWCOMER, 5, new Playhead(0, 0, 0, 0), new LinkReport(0, 0, 0)));

  private int dropped;
  private final Mailbox mailbox = new Mailbox(() -> dropped++);

  private static Bid bid(int number, boolean urgent) {
    return new Bid(
        number,
        urgent,
        new Playhead(0, 0, 0, 0),
        new LinkReport(0, 0, 0),
        5,
        Pose.FRONT,
        List.of());
  }

  @Test
  void onlyTheLatestBidWaitsAndItStaysUrgent() {
    assertThat(mailbox.add(bid(1, true))).isTrue();
    assertThat(mailbox.add(bid(2, false))).isFalse();

    assertThat(mailbox.take()).containsExactly(bid(2, true));
    assertThat(mailbox.add(bid(3, false))).isTrue();
  }

  @Test
  void aBidThatDoesNotRiseIsKeptForTheSiteToRefuse() {
    mailbox.add(bid(2, false));
    mailbox.add(bid(2, false));

    assertThat(mailbox.take()).hasSize(2);
  }

  @Test
  void uploadsPastTheLimitAreCountedAndLeaveRoomForABid() {
    for (int i = 0; i < 1_000; i++) {
      mailbox.add(new Upload(new byte[1]));
    }
    mailbox.add(bid(1, false));

    assertThat(mailbox.take()).hasSize(Mailbox.MAX_MESSAGES).endsWith(bid(1, false));
    assertThat(dropped).isEqualTo(1_001 - Mailbox.MAX_MESSAGES);
  }

  @Test
  void aFullMailboxStillTakesARestAndAStart() {
    for (int i = 0; i < 100; i++) {
      mailbox.add(new Upload(new byte[1]));
    }
    for (int i = 0; i < 100; i++) {
      mailbox.add(REST);
      mailbox.add(START);
    }
    assertThat(mailbox.take())
        .hasSizeLessThanOrEqualTo(Mailbox.MAX_MESSAGES + 8)
        .endsWith(REST, START, REST, START);
  }

  @Test
  void aBidDoesNotOvertakeAStart() {
    List<ViewerMessage> sent = List.of(bid(1, false), REST, START, bid(2, false));
    sent.forEach(mailbox::add);
    assertThat(mailbox.take()).isEqualTo(sent);
  }
}
