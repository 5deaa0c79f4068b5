package com.lumendome.origin.publishing;

import com.lumendome.media.Digest;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Stands in for an encoder. A tile is an AES-CTR key stream: the key is the show's, and the counter
 * starts at the tile's place. So no two tiles are alike, and none can be compressed.
 */
public final class TileBytes {
  private static final byte[] ZEROS = new byte[64 << 10];

  private final SecretKeySpec key;
  private final Cipher cipher;

  public TileBytes(Digest recipe) throws GeneralSecurityException {
    key = new SecretKeySpec(recipe.toBytes(), 0, 16, "AES");
    cipher = Cipher.getInstance("AES/CTR/NoPadding");
  }

  public void fill(int segment, int tile, int level, byte[] into, int offset, int size)
      throws GeneralSecurityException {
    byte[] counter =
        ByteBuffer.allocate(16).putInt(segment).putShort((short) tile).put((byte) level).array();
    cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
    for (int done = 0; done < size; ) {
      done += cipher.update(ZEROS, 0, Math.min(ZEROS.length, size - done), into, offset + done);
    }
  }
}
