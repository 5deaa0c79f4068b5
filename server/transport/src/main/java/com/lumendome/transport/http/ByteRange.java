package com.lumendome.transport.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of a body that a {@code Range} header asks for. */
public record ByteRange(long start, long length, long total, boolean partial) {
  private static final Pattern ONE_RANGE =
      Pattern.compile("bytes=(?:([0-9]{1,18})-([0-9]{1,18})?|-([0-9]{1,18}))");

  /** A header of any other form is ignored, as RFC 9110 allows. */
  public static ByteRange of(String header, long total) {
    Matcher range = ONE_RANGE.matcher(header);
    if (!range.matches()) {
      return new ByteRange(0, total, total, false);
    }
    long start =
        range.group(1) != null
            ? Long.parseLong(range.group(1))
            : Math.max(0, total - Long.parseLong(range.group(3)));
    long end = range.group(2) != null ? Math.min(total, Long.parseLong(range.group(2)) + 1) : total;
    if (start >= end) {
      throw new HttpError(416, "the range is outside the " + total + " bytes there are");
    }
    return new ByteRange(start, end - start, total, true);
  }

  public static ByteRange of(Request request, long total) {
    return of(asked(request), total);
  }

  /** How much a request would get of a body of this length. */
  public static long lengthWithin(Request request, long total) {
    try {
      return of(request, total).length();
    } catch (HttpError outside) {
      return 0;
    }
  }

  /** The request's header, or "" if it has none that is heeded. */
  public static String asked(Request request) {
    return request.header("range").filter(ONE_RANGE.asMatchPredicate()).orElse("");
  }

  /** The header that asks for so many bytes. */
  public static String asking(long offset, int length) {
    return "bytes=" + offset + "-" + (offset + length - 1);
  }

  String header() {
    return "bytes " + start + "-" + (start + length - 1) + "/" + total;
  }
}
