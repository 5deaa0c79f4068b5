package com.lumendome.edge.server.feeding;

import static com.lumendome.edge.server.feeding.AnswerSender.CHUNKS_UNDER_WAY;
import static com.lumendome.edge.server.feeding.AnswerSender.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.server.feeding.FeedingMessage.AnswerChunk;
import com.lumendome.edge.server.feeding.FeedingMessage.Ask;
import com.lumendome.edge.server.feeding.FeedingMessage.Declined;
import com.lumendome.edge.server.feeding.FeedingMessage.Item;
import com.lumendome.edge.server.feeding.FeedingMessage.Pending;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.transport.pacing.FetchClass;
import com.lumendome.transport.pacing.Urgency;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** An asker and an owner, with a path that carries one message at a time. */
class FeedingCallsTest {
  private record Sent(byte[] message, Runnable gone) {}

  private final Queue<Sent> path = new ArrayDeque<>();
  private final Queue<PeerReply> replies = new ArrayDeque<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final AnswerSender owner =
      new AnswerSender((message, gone) -> path.add(new Sent(message, gone)), backlogBytes);
  private final SiteSource asker =
      new SiteSource(message -> replies.add(owner.replyTo((Ask) FeedingMessage.decode(message))));

  @Test
  void noMoreLeavesThanTheCacheHasAllowed() {
    CompletableFuture<byte[]> tiles = ask(FetchClass.SHARP);
    PeerReply reply = begin(1_000);
    assertThat(path).isEmpty();

    reply.allow(999);
    carry(9);
    assertThat(tiles).isNotDone();

    reply.allow(1);
    carry(9);
    assertThat(tiles.join()).isEqualTo(bytes(1_000));
  }

  @Test
  void allWhoWaitedForOnePieceGetItWhole() {
    Answer shared = new Answer.Tiles(List.of(new Bytes(ByteBuffer.wrap(bytes(1_000)))));

    for (int waiter = 0; waiter < 2; waiter++) {
      CompletableFuture<byte[]> tiles = ask(FetchClass.SHARP);
      replies.element().begin(shared);
      replies.remove().allow(1_000);
      carry(1);
      assertThat(tiles.resultNow()).isEqualTo(bytes(1_000));
    }
  }

  @Test
  void whatIsDuePassesABacklog() {
    CompletableFuture<byte[]> large = ask(FetchClass.BACKGROUND);
    begin(20 * CHUNK_BYTES).allow(20L * CHUNK_BYTES);
    CompletableFuture<byte[]> due = ask(FetchClass.BASE_DUE);
    begin(1_000).allow(1_000);

    carry(CHUNKS_UNDER_WAY + 1);
    assertThat(due).isCompleted();
    assertThat(backlogBytes).hasPositiveValue();

    carry(20);
    assertThat(large.join()).isEqualTo(bytes(20 * CHUNK_BYTES));
    assertThat(backlogBytes).hasValue(0);
  }

  @Test
  void anAnswerThatLosesAChunkFails() {
    CompletableFuture<byte[]> tiles = ask(FetchClass.SHARP);
    begin(3 * CHUNK_BYTES).allow(3L * CHUNK_BYTES);

    carry(1);
    path.remove().gone.run();
    carry(1);

    assertThat(tiles.exceptionNow()).hasMessageContaining("lost");
  }

  @Test
  void aCallLastsForAsLongAsItsOwnerKnowsOfIt() {
    CompletableFuture<byte[]> tiles = ask(FetchClass.SHARP);
    for (int beat = 0; beat < 20; beat++) {
      asker.beat();
      replies.element().stillWaits();
      owner.beat();
      carry(1);
    }
    for (int beat = 0; beat < SiteSource.MOST_SILENT_BEATS; beat++) {
      asker.beat();
    }
    assertThat(tiles).isNotDone();

    asker.beat();
    assertThat(tiles.exceptionNow()).hasMessageContaining("silent");
  }

  @Test
  void anOwnerWhoseCacheHangsIsGivenUp() {
    CompletableFuture<byte[]> tiles = ask(FetchClass.SHARP);
    for (int beat = 0; beat <= SiteSource.MOST_SILENT_BEATS; beat++) {
      owner.beat();
      carry(1);
      asker.beat();
    }

    assertThat(tiles).isCompletedExceptionally();
  }

  @Test
  void malformedAsksAreRefused() {
    BitSet piece = new BitSet();
    piece.set(Pieces.IN_SEGMENT - 1);
    byte[] right = new Ask(1, Item.TILES, Digest.ZERO, 0, 9, Urgency.AT_ONCE, piece).encode();
    byte[] pastTheLastPiece = right.clone();
    pastTheLastPiece[right.length - 1] = 2;

    assertThatThrownBy(() -> FeedingMessage.decode(pastTheLastPiece))
        .isInstanceOf(BadInputException.class);
    byte[] withTheBaseLayer = right.clone();
    withTheBaseLayer[right.length - piece.toByteArray().length] = 1;
    assertThatThrownBy(() -> FeedingMessage.decode(withTheBaseLayer))
        .hasMessageContaining("numbers from 1");
    for (int length = 0; length < right.length; length++) {
      byte[] cut = Arrays.copyOf(right, length);
      assertThatThrownBy(() -> FeedingMessage.decode(cut)).isInstanceOf(BadInputException.class);
    }
  }

  private CompletableFuture<byte[]> ask(FetchClass kind) {
    List<Part.Range> ranges = List.of(new Part.Range(1, 0, 1));
    return asker.get(new Part(Digest.ZERO, "7", ranges, List.of(1), new Urgency(kind, 0, 0)));
  }

  /** In two pieces. */
  private PeerReply begin(int length) {
    Bytes all = new Bytes(ByteBuffer.wrap(bytes(length)));
    PeerReply reply = replies.remove();
    reply.begin(new Answer.Tiles(List.of(all.slice(0, 7), all.slice(7, length - 7))));
    return reply;
  }

  private void carry(int mostMessages) {
    for (int i = 0; i < mostMessages && !path.isEmpty(); i++) {
      Sent sent = path.remove();
      switch (FeedingMessage.decode(sent.message)) {
        case AnswerChunk chunk -> asker.take(chunk);
        case Pending pending -> asker.heardOf(pending.call());
        case Declined _, Ask _ -> throw new AssertionError();
      }
      sent.gone.run();
    }
  }

  private static byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }
}
