package com.lumendome.player.headset;

import java.nio.ByteBuffer;

/**
 * What goes into one input buffer of a {@link DecoderStream}'s decoder, which makes one picture of
 * it. Pictures come out in the order in which these go in.
 *
 * @param bytes read-only, and the caller's to consume
 * @param key whether a decoder can begin here
 * @param stampUs for the decoder: it rises from each frame to the next, as {@code timeUs} does not
 * @param clip says where to draw the picture, and its level
 * @param timeUs from when the picture is shown. Draw a tile only over the base picture of this time
 * @param late whether that time has passed, so that the picture need not be kept
 */
public record CodedFrame(
    ByteBuffer bytes, boolean key, long stampUs, VideoClip clip, long timeUs, boolean late) {}
