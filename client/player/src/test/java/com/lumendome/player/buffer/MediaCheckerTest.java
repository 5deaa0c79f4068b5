package com.lumendome.player.buffer;

import static com.lumendome.player.PlayerRig.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Manifest;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.TinyShow;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class MediaCheckerTest {
  @Test
  void aTileOfRealVideoIsShown40MsAfterItArrives() {
    VideoFormat video =
        new VideoFormat(30, false, Collections.nCopies(6, 192), Collections.nCopies(6, 1), 1);
    Manifest manifest =
        new Manifest("encore", TinyShow.SEGMENTS, 1, SHOW.catalog.manifest().root(), video);
    TileBuffer buffer = new TileBuffer();
    MediaChecker checker =
        new MediaChecker(manifest, buffer, new PartialBase(buffer), new PlayerListener() {}, true);
    checker.head(SHOW.head(0));
    checker.base(SHOW.base(0), 0);
    checker.sharp(SHOW.sharp(0, 30, 4), 500_000);

    assertThat(buffer.displayable(539_999).get(30).level()).isZero();
    assertThat(buffer.displayable(540_000).get(30).level()).isEqualTo(4);
  }
}
