package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.lumendome.origin.OriginRig;
import com.lumendome.origin.OriginServer;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListingFloodTest {
  @Test
  void listingsPastAFewAtOnceAreRefused(@TempDir Path folder) throws Exception {
    try (OriginRig rig = new OriginRig(folder);
        ExecutorService callers = Executors.newCachedThreadPool()) {
      OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", slow(new FolderStorage(rig.shows)));
      Callable<String> listing =
          () ->
              String.valueOf(
                  catchThrowable(
                      () ->
                          rig.operator.call(
                              "origin1", "GET", OriginServer.SHOWS_PATH, new byte[0])));
      await().atMost(OriginRig.WAIT).until(() -> listing.call().equals("null"));

      assertThat(callers.invokeAll(Collections.nCopies(60, listing)))
          .map(Future::resultNow)
          .contains("null")
          .anyMatch(it -> it.contains("earlier listings have not ended"));
    }
  }

  private static ShowStorage slow(ShowStorage storage) {
    return (ShowStorage)
        Proxy.newProxyInstance(
            ShowStorage.class.getClassLoader(),
            new Class<?>[] {ShowStorage.class},
            (_, method, arguments) -> {
              if (method.getName().equals("names")) {
                Thread.sleep(500);
              }
              try {
                return method.invoke(storage, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
