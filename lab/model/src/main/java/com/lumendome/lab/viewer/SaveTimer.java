package com.lumendome.lab.viewer;

import com.lumendome.lab.report.TraceTally;
import com.lumendome.media.Digest;
import com.lumendome.protocol.ViewerMessage;
import java.util.HashMap;
import java.util.Map;

/** Times each trace chunk from its first upload until the viewer hears that it is saved. */
final class SaveTimer implements PlayerObserver {
  private final TraceTally tally;
  private final Map<Digest, Long> firstSentUs = new HashMap<>();

  SaveTimer(TraceTally tally) {
    this.tally = tally;
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (message instanceof ViewerMessage.Upload upload) {
      firstSentUs.putIfAbsent(Digest.of(upload.chunk()), nowUs);
    }
  }

  @Override
  public void saved(Digest chunk, long nowUs) {
    Long sentUs = firstSentUs.remove(chunk);
    if (sentUs != null) {
      tally.savedAfter(nowUs - sentUs);
    }
  }
}
