package org.teavm.classlib.java.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TMessageDigestTest {
  @Test
  void itAgreesWithTheJdksAtEveryLengthRoundABlockHoweverTheBytesAreCut() {
    TMessageDigest sha = TMessageDigest.getInstance("SHA-256");
    SplittableRandom random = new SplittableRandom(1);
    for (int length : IntStream.concat(IntStream.range(0, 300), IntStream.of(3 << 20)).toArray()) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      int cut = random.nextInt(length + 1);
      sha.update(bytes, 0, cut);
      sha.update(ByteBuffer.wrap(bytes, cut, length - cut).slice());

      assertThat(sha.digest()).as("%d bytes", length).isEqualTo(Digest.of(bytes).toBytes());
    }
  }
}
