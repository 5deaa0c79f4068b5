package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ByteBufferBackingArray")
class AnswerBuffersTest {
  private final AnswerBuffers buffers = new AnswerBuffers();

  @Test
  void aBufferIsLentAgainOnlyOnceItHasBeenGivenBack() {
    ByteBuffer first = buffers.take(100_000);
    assertThat(first.remaining()).isEqualTo(100_000);
    assertThat(buffers.take(100_000).array()).isNotSameAs(first.array());

    buffers.giveBack(first.slice(5, 10));
    buffers.giveBack(first);

    assertThat(buffers.take(100_001).array()).isSameAs(first.array());
    assertThat(buffers.take(100_001).array()).isNotSameAs(first.array());
  }

  @Test
  void anArrayOfASourcesOwnIsNeverLent() {
    byte[] theirs = new byte[4_096];
    buffers.giveBack(ByteBuffer.wrap(theirs));

    assertThat(buffers.take(4_096).array()).isNotSameAs(theirs);
  }
}
