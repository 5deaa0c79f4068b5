package com.lumendome.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalsTest {
  @Test
  void quotedInputBeginsNoLineOfItsOwn() {
    assertThat(Response.text(400, "no show 'a\r\n\u2028b'").length())
        .isEqualTo("no show 'a b'\n".length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBodyThatIsTooLargeIsToldTheLimit(boolean asksFirst) {
    EmbeddedChannel channel = new EmbeddedChannel(new BodyGate(() -> null, _ -> {}));
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    HttpUtil.setContentLength(request, (1 << 20) + 1);
    HttpUtil.set100ContinueExpected(request, asksFirst);

    channel.writeInbound(request);

    FullHttpResponse answer = channel.readOutbound();
    assertThat(answer.status().code()).isEqualTo(413);
    assertThat(answer.content().toString(StandardCharsets.UTF_8)).contains("at most 1048576 bytes");
    assertThat(HttpUtil.getContentLength(answer)).isEqualTo(answer.content().readableBytes());
    answer.release();
  }
}
