package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArrivingCopiesTest {
  private final List<String> calls = new ArrayList<>();

  @Test
  void aCopyIsListedAgainOnlyOnceItsMissingFileHasCome(@TempDir Path folder) throws IOException {
    Digest show = new Publisher(folder).publish("encore", 1, 2, 0.01, _ -> {}).id();
    Path pack = folder.resolve(show + "/1/5.pack");
    Path away = Files.move(pack, folder.resolve("away"));
    ArrivingCopies copies = new ArrivingCopies(watched(new FolderStorage(folder)));

    assertThat(copies.isWhole(show)).isFalse();
    assertThat(copies.isWhole(show)).isFalse();
    assertThat(calls).containsOnlyOnce("filesOf");

    Files.move(away, pack);
    assertThat(copies.isWhole(show)).isTrue();
  }

  private ShowStorage watched(ShowStorage storage) {
    return (ShowStorage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShowStorage.class},
            (_, method, arguments) -> {
              calls.add(method.getName());
              try {
                return method.invoke(storage, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
