package com.lumendome.lab.run.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** nginx on loopback, with all its files in one folder. */
public final class LocalNginx implements AutoCloseable {
  private final Process process;

  /** {@code http} is the inside of that block, and must listen on {@code port}. */
  public LocalNginx(Path folder, int port, String http) throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    process =
        new ProcessBuilder(command(folder, http))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (!listens(port)) {
      if (!process.isAlive()) {
        throw new IOException("nginx did not start: " + Files.readString(log));
      }
      Thread.sleep(20);
    }
  }

  /** Writes the configuration, and returns the command that runs it. */
  public static List<String> command(Path home, String http) throws IOException {
    Path folder = home.toAbsolutePath();
    Path config = Files.createDirectories(folder).resolve("nginx.conf");
    Files.writeString(
        config,
        """
        daemon off;
        user %s;
        pid nginx.pid;
        worker_processes 2;
        worker_rlimit_nofile 16384;
        events { worker_connections 8192; }
        http {
          client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
          uwsgi_temp_path temp; scgi_temp_path temp;
          access_log off;
        %s
        }
        """
            .formatted(System.getProperty("user.name"), http));
    return List.of("nginx", "-e", "stderr", "-p", folder.toString(), "-c", config.toString());
  }

  /** The example in {@code deploy}, set as an operator would. */
  public static String cacheConfiguration(String listen, URI store) throws IOException {
    try (InputStream example =
        Objects.requireNonNull(LocalNginx.class.getResourceAsStream("/nginx-cache.conf"))) {
      return new String(example.readAllBytes(), UTF_8)
          .replace("/var/cache/lumen-shows", "cache")
          .replace(
              "http://store.example.net:9000/BUCKET/PREFIX",
              store.toString().replaceFirst("/$", ""))
          .replace("listen 7200", "listen " + listen);
    }
  }

  /** The same on loopback, for a store at this port and path. */
  public static String cacheConfiguration(int port, int storePort, String path) throws IOException {
    return cacheConfiguration(
        "127.0.0.1:" + port, URI.create("http://127.0.0.1:" + storePort + path));
  }

  /** Asks the master to stop, since killing it would leave its workers. */
  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }

  private static boolean listens(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
