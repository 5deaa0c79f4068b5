package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Payload;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Where one piece lies between the disk and the socket. Any thread may use it. */
public interface ReadBuffer {
  /** For the disk to fill. A simulation has no bytes. */
  @Nullable ByteBuffer bytes();

  Payload payload();

  void free();
}
