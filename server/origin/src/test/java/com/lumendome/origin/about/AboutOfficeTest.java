package com.lumendome.origin.about;

import static org.awaitility.Awaitility.await;

import com.lumendome.origin.OriginRig;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.catalogue.ShowNotes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AboutOfficeTest {
  @Test
  void aFileThatNoOriginHasDoesNotHoldUpTheLaterOnes(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      FolderStorage second = new FolderStorage(folder.resolve("second"));
      PathUtils.copyDirectory(
          rig.shows.resolve(id), Files.createDirectories(second.path().resolve(id)));
      AboutDraft notes = new AboutDraft();
      notes.poster(new byte[] {1});
      notes.thumbnails(10, new byte[] {2});
      List<String> lostAndKept = notes.about().files();
      new AboutFolder(new StoredCopy(new FolderStorage(rig.shows), id))
          .add(Objects.requireNonNull(notes.files().get(lostAndKept.getLast())));
      rig.start("origin1");
      rig.sell("origin1", "encore");
      ShowNotes.offer(rig.log, id, notes.about()).join().orThrow();

      rig.start("origin2", second);

      AboutFolder fetched = new AboutFolder(new StoredCopy(second, id));
      await().atMost(OriginRig.WAIT).until(() -> fetched.file(lostAndKept.getLast()).isPresent());
    }
  }
}
