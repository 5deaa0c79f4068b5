package com.lumendome.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.media.Excerpt;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What a handler answers.
 *
 * @param length of the body, or -1 if that is not known before it is written
 */
public record Response(int status, Map<String, String> headers, long length, Body body) {
  private static final String BINARY = "application/octet-stream";

  /** Runs on the handler's thread, after the handler has returned. */
  public interface Body {
    void writeTo(BodyStream out) throws IOException;

    /** Called once, whether or not the body was written. */
    default void release() throws IOException {}

    /** What it keeps on the heap until then. */
    default int heapBytes() {
      return 0;
    }
  }

  /** Writes a body of unknown length. If it throws, the client sees a body that is cut short. */
  public interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }

  private record Whole(ByteBuffer bytes) implements Body {
    @Override
    public void writeTo(BodyStream out) throws IOException {
      out.send(bytes);
    }

    @Override
    public int heapBytes() {
      return bytes.capacity();
    }
  }

  /** Stands for the answer that {@code next} will give. */
  record Later(CompletableFuture<Callable<Response>> next) implements Body {
    @Override
    public void writeTo(BodyStream out) {
      throw new IllegalStateException("the answer is not known yet");
    }
  }

  /** A body that others write to the channel, once {@code start} has set them to it. */
  record Pushed(Function<Channel, CompletableFuture<?>> start) implements Body {
    @Override
    public void writeTo(BodyStream out) {
      throw new IllegalStateException("nobody waits for this body");
    }
  }

  /** Holds no thread. The body ends once the future has, behind the writes that are queued then. */
  static Response pushed(Function<Channel, CompletableFuture<?>> start) {
    return new Response(200, Map.of(), -1, new Pushed(start));
  }

  /** Holds no thread until {@code next} is known, which is then called as the handler was. */
  static Response after(CompletableFuture<Callable<Response>> next) {
    return new Response(200, Map.of(), -1, new Later(next));
  }

  /** The bytes must not change afterwards. */
  public static Response bytes(String contentType, byte[] bytes) {
    return new Response(200, type(contentType), bytes.length, new Whole(ByteBuffer.wrap(bytes)));
  }

  public static Response json(Object value) {
    return bytes("application/json", Json.write(value));
  }

  public static Response text(String line) {
    return bytes("text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  /** It stays one line, whatever input it quotes. */
  public static Response text(int status, String line) {
    return text(Excerpt.oneLine(line)).withStatus(status);
  }

  public static Response stream(String contentType, Writer writer) {
    return new Response(200, type(contentType), -1, writer::writeTo);
  }

  /** The buffer's remaining bytes, or the range of them that the request names. */
  public static Response ranged(Request request, ByteBuffer bytes) {
    ByteRange range = ByteRange.of(request, bytes.remaining());
    ByteBuffer part = bytes.slice(bytes.position() + (int) range.start(), (int) range.length());
    return ranged(range, out -> out.send(part));
  }

  /** A range of the buffer, which it holds on to until it has been written. */
  public static Response ranged(ByteRange range, ByteBuf bytes) {
    ByteBuf part = bytes.retainedSlice((int) range.start(), (int) range.length());
    return ranged(
        range,
        new Body() {
          @Override
          public void writeTo(BodyStream out) throws IOException {
            out.send(part.retain());
          }

          @Override
          public void release() {
            part.release();
          }
        });
  }

  public Response withStatus(int other) {
    return new Response(other, headers, length, body);
  }

  public Response withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new Response(status, more, length, body);
  }

  /** Closes {@code held} once the body has been written, or given up. */
  public Response whenDone(Closeable held) {
    Body watched =
        new Body() {
          @Override
          public void writeTo(BodyStream out) throws IOException {
            body.writeTo(out);
          }

          @Override
          public void release() throws IOException {
            try (held) {
              body.release();
            }
          }

          @Override
          public int heapBytes() {
            return body.heapBytes();
          }
        };
    return new Response(status, headers, length, watched);
  }

  Response pacedBy(Consumer<BodyStream> setPace) {
    Body paced =
        new Body() {
          @Override
          public void writeTo(BodyStream out) throws IOException {
            setPace.accept(out);
            body.writeTo(out);
          }

          @Override
          public void release() throws IOException {
            body.release();
          }
        };
    return new Response(status, headers, length, paced);
  }

  /** {@code body} writes just the range. */
  public static Response ranged(ByteRange range, Body body) {
    Response whole = new Response(200, type(BINARY), range.length(), body);
    return range.partial()
        ? whole.withStatus(206).withHeader("content-range", range.header())
        : whole;
  }

  private static Map<String, String> type(String contentType) {
    return Map.of("content-type", contentType);
  }
}
