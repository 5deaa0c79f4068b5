package com.lumendome.transport.http;

import com.lumendome.media.BadInputException;
import com.lumendome.transport.pacing.Urgency;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Many fetches in one request, whose answers come as they are ready. A busy site so pays for a
 * system call and a wake-up once for a bundle, and not for each tile. See journal/from-origins.md.
 *
 * <pre>
 * request: a line for each fetch: path TAB urgency TAB range
 * answer:  frames of: line u16 | status u16 | the whole body's length u32 | length u32 | bytes
 * </pre>
 */
public final class Bundle {
  public static final String PATH = "/v1/bundle";
  public static final int MOST_FETCHES = 32;
  public static final int FRAME_HEAD_BYTES = 12;

  /** The status of a frame that only says that the answer is being worked on. */
  public static final int NEWS = 102;

  /** The status of a frame that says that the rest of the body will not come. */
  public static final int CUT_SHORT = 0;

  private Bundle() {}

  /**
   * One fetch.
   *
   * @param range a Range header, or "" for all
   */
  public record Line(String path, String urgency, String range) {
    public HttpHeaders headers() {
      HttpHeaders headers = new DefaultHttpHeaders().set(Urgency.HEADER, urgency);
      return range.isEmpty() ? headers : headers.set("range", range);
    }
  }

  public record Frame(int line, int status, int bodyBytes, int length) {
    public static Frame read(ByteBuf in) {
      return new Frame(in.readUnsignedShort(), in.readUnsignedShort(), in.readInt(), in.readInt());
    }

    public ByteBuf write(ByteBuf out) {
      return out.writeShort(line).writeShort(status).writeInt(bodyBytes).writeInt(length);
    }
  }

  public static byte[] encode(List<Line> lines) {
    StringBuilder text = new StringBuilder();
    for (Line line : lines) {
      text.append(line.path).append('\t').append(line.urgency).append('\t');
      text.append(line.range).append('\n');
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  public static List<Line> decode(byte[] body) {
    List<String[]> lines =
        new String(body, StandardCharsets.UTF_8).lines().map(it -> it.split("\t", -1)).toList();
    if (lines.size() > MOST_FETCHES || lines.stream().anyMatch(fields -> fields.length < 3)) {
      throw new BadInputException(
          "a bundle has up to " + MOST_FETCHES + " lines of a path, an urgency and a range");
    }
    return lines.stream().map(fields -> new Line(fields[0], fields[1], fields[2])).toList();
  }
}
