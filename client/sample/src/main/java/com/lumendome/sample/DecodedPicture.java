package com.lumendome.sample;

import com.lumendome.player.headset.VideoClip;

/**
 * One decoded frame of the base layer or of a tile.
 *
 * @param planes Y, U and V in 4:2:0, end to end
 */
public record DecodedPicture(VideoClip clip, long timeUs, byte[] planes) {
  /**
   * The left eye's nearest sample of plane 0, 1 or 2, in a direction that lies in the clip's area.
   */
  byte sample(int plane, double yawDeg, double pitchDeg) {
    VideoClip.Area area = clip.area();
    int width = plane == 0 ? clip.width() : clip.width() / 2;
    int height = plane == 0 ? clip.height() : clip.height() / 2;
    int x = Math.min(width - 1, (int) ((yawDeg - area.leftDeg()) * width / area.widthDeg()));
    int own = height / clip.eyes();
    int y = Math.min(own - 1, (int) ((area.topDeg() - pitchDeg) * own / area.heightDeg()));
    return planes[(plane == 0 ? 0 : (3 + plane) * width * height) + y * width + x];
  }
}
