package com.lumendome.media;

/** How a real show's pictures are coded. See docs/reference/video.md. */
public enum VideoCodec {
  H264("H.264", "video/avc"),
  AV1("AV1", "video/av01");

  private final String label;
  private final String mimeType;

  VideoCodec(String label, String mimeType) {
    this.label = label;
    this.mimeType = mimeType;
  }

  /** For people. */
  public String label() {
    return label;
  }

  /** As Android's {@code MediaFormat} names it. */
  public String mimeType() {
    return mimeType;
  }
}
