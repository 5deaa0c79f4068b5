package com.lumendome.s3;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The body of one GET. The SDK's own stream reads all that is left when it is closed, to keep its
 * connection, so a bucket would go on sending what a site has given up on. This one hangs up.
 */
final class ObjectBody extends InputStream {
  private final ResponseInputStream<GetObjectResponse> body;
  private long leftBytes;

  ObjectBody(ResponseInputStream<GetObjectResponse> body) {
    this.body = body;
    Long length = body.response().contentLength();
    leftBytes = length == null ? 0 : length;
  }

  @Override
  public int read() throws IOException {
    int value = body.read();
    leftBytes -= value < 0 ? 0 : 1;
    return value;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = body.read(into, offset, length);
    leftBytes -= Math.max(0, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    if (leftBytes > 0) {
      body.abort();
    } else {
      body.close();
    }
  }
}
