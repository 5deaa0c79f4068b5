package com.lumendome.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;

/** A real file system that can fill up, mounted in a namespace that only a child process sees. */
public final class SmallFileSystem {
  private SmallFileSystem() {}

  /** Runs the story's {@code main} with the mount as its argument, and fails if that does. */
  public static void run(Class<?> story, Path mount, int megabytes)
      throws IOException, InterruptedException {
    String command = "mount -t tmpfs -o size=" + megabytes + "m tmpfs \"$0\"";
    assumeTrue(
        new ProcessBuilder(
                    "sh", "-c", "unshare -rm sh -c '" + command + "' \"$0\"", mount.toString())
                .start()
                .waitFor()
            == 0,
        "this user may not mount in a namespace");
    Process child =
        new ProcessBuilder(
                "unshare",
                "-rm",
                "sh",
                "-c",
                command + " && exec \"$1\" -cp \"$2\" \"$3\" \"$0\"",
                mount.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                story.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, child.waitFor(), output);
  }

  /** The present options name an ordinary user's id, which has no meaning in the namespace. */
  public static void remount(String mount, String options)
      throws IOException, InterruptedException {
    assertEquals(
        0,
        new ProcessBuilder("mount", "--options-mode=ignore", "-o", "remount," + options, mount)
            .inheritIO()
            .start()
            .waitFor());
  }
}
