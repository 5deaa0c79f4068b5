package com.lumendome.transport.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.Map;

/** The limits on a request's line and headers, on the cluster port and the viewers' alike. */
public final class RequestHeads {
  /** The most that one takes on the heap, with the decoder's own buffer. */
  public static final int HEAP_BYTES = 40 << 10;

  private static final int LINE_BYTES = 8_192;
  private static final int HEADER_BYTES = 8_192;

  private static final int HEADER_LINES = 100;

  /** Of heap, however short the line is. */
  private static final int HEADER_LINE_BYTES = 130;

  /** Of the objects around a request that waits. */
  private static final int WAITING_BYTES = 2 << 10;

  private RequestHeads() {}

  /** What a request takes that has arrived. Its path is kept whole, and in parts. */
  static int heapBytesOf(FullHttpRequest request) {
    int bytes = WAITING_BYTES + 2 * request.uri().length() + request.content().readableBytes();
    for (Map.Entry<String, String> line : request.headers()) {
      bytes += HEADER_LINE_BYTES + line.getKey().length() + line.getValue().length();
    }
    return bytes;
  }

  /** {@code begun} runs on the channel's thread, at the first line of each request. */
  public static HttpServerCodec codec(Runnable begun) {
    return new HttpServerCodec(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(LINE_BYTES)
            .setMaxHeaderSize(HEADER_BYTES)
            .setHeadersFactory(new Factory(begun))
            .setTrailersFactory(new Factory(() -> {})));
  }

  private record Factory(Runnable begun) implements HttpHeadersFactory {
    @Override
    public HttpHeaders newHeaders() {
      begun.run();
      return newEmptyHeaders();
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
      return new DefaultHttpHeaders() {
        @Override
        public HttpHeaders add(CharSequence name, Object value) {
          if (size() >= HEADER_LINES) {
            throw new TooLongHttpHeaderException("over " + HEADER_LINES + " header lines");
          }
          return super.add(name, value);
        }
      };
    }
  }
}
