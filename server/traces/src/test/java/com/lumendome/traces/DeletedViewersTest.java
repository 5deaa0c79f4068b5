package com.lumendome.traces;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.server.DeleteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletedViewersTest {
  @Test
  void aDeleteCoversNoViewerWhoseNameOnlyLooksTheSame() {
    DeleteRequest delete = new DeleteRequest("\ufa19\u7530", null);
    DeletedViewers deleted = DeletedViewers.of(List.of(delete.tombstone()));
    assertThat(deleted.covers(delete.viewer(), Chunks.SHOW.toString())).isTrue();
    assertThat(deleted.covers("\u795e\u7530", Chunks.SHOW.toString())).isFalse();
  }
}
