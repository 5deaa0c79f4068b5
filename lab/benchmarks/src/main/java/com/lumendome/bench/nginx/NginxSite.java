package com.lumendome.bench.nginx;

import com.lumendome.config.Address;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.Tool;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** nginx behind a site's shaper, tuned for static files: plain on one port, TLS on the next. */
final class NginxSite {
  static final String SITE = "s1";

  private final Address plain;
  private final Process process;

  NginxSite(
      Address plain,
      List<String> launcher,
      Children children,
      Path scratch,
      Path root,
      Path identity,
      int workers)
      throws IOException, InterruptedException {
    this.plain = plain;
    Path config = scratch.resolve("nginx.conf");
    Files.writeString(config, configuration(workers, identity, root));
    String nginx = Tool.run(List.of(), "command -v nginx").strip();
    // In a process namespace of their own, the workers cannot outlive the master.
    List<String> command =
        List.of(
            "unshare",
            "--pid",
            "--kill-child",
            nginx,
            "-e",
            "stderr",
            "-p",
            scratch.toString(),
            "-c",
            config.toString());
    process = children.start(new ProcessBuilder(Tool.concat(launcher, command)).inheritIO());
    while (!listens()) {
      if (!process.isAlive()) {
        throw new IOException("nginx did not start");
      }
      Thread.sleep(50);
    }
  }

  Address address(boolean tls) {
    return new Address(plain.host(), plain.port() + (tls ? 1 : 0));
  }

  Duration cpu() {
    return Duration.ofNanos(ServerLoad.cpuNs(process()));
  }

  ProcessHandle process() {
    return process.toHandle();
  }

  private String configuration(int workers, Path identity, Path root) {
    return """
      daemon off;
      user root;
      pid nginx.pid;
      worker_processes %d;
      worker_rlimit_nofile 16384;
      events { worker_connections 8192; }
      http {
        client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
        uwsgi_temp_path temp; scgi_temp_path temp;
        access_log off;
        etag off;
        server_tokens off;
        sendfile on;
        tcp_nopush on;
        output_buffers 2 128k;
        open_file_cache max=8000 inactive=10m;
        open_file_cache_valid 10m;
        keepalive_requests 1000000000;
        ssl_protocols TLSv1.3;
        ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
        ssl_certificate %2$s;
        ssl_certificate_key %2$s;
        server {
          listen %3$d reuseport backlog=4096;
          listen %4$d ssl reuseport backlog=4096;
          root %5$s;
        }
      }
      """
        .formatted(workers, identity, plain.port(), address(true).port(), root);
  }

  private boolean listens() {
    try (Socket _ = new Socket(plain.host(), plain.port())) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}
