package com.lumendome.web;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.media.BadInputException;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** A running dashboard. It starts at once, whether or not the cluster's nodes are up. */
public final class Dashboard implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";

  /** It also serves the viewer's page, and a full site's viewers may open that together. */
  private static final int CONNECTIONS = 4_096;

  static {
    // The JDK's server takes its limits only this way. Times are in seconds.
    System.setProperty("jdk.httpserver.maxConnections", String.valueOf(CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "10");
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final Watcher watcher;
  private final HttpServer server;
  private final Address address;

  private Dashboard(
      Path clusterFile, ClusterFile cluster, String host, int port, Optional<SSLContext> tls)
      throws IOException {
    watcher = new Watcher(clusterFile, cluster);
    try {
      server = listen(new InetSocketAddress(host, port), tls);
    } catch (IOException e) {
      watcher.close();
      throw new IOException(
          "the dashboard cannot listen on " + host + ":" + port + ": " + e.getMessage(), e);
    }
    address = new Address(host, server.getAddress().getPort());
    server.createContext("/", new DashboardPages(watcher));
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  /**
   * Listens on the loopback port that it last had for this cluster, so that open pages and links
   * outlive a restart. If that is taken, or there is none, it takes a free one.
   */
  public static Dashboard start(Path clusterFile) throws IOException {
    return start(clusterFile, ClusterFile.read(clusterFile));
  }

  /** The same, from an earlier reading of a file that may have a bad edit by now. */
  public static Dashboard start(Path clusterFile, ClusterFile cluster) throws IOException {
    Path note = cluster.settings().data().resolve("dashboard.port");
    try {
      int port = Integer.parseInt(Files.readString(note).strip());
      return new Dashboard(clusterFile, cluster, LOOPBACK, port, Optional.empty());
    } catch (IOException | NumberFormatException noneOrTaken) {
      Files.createDirectories(note.getParent());
      Dashboard dashboard = new Dashboard(clusterFile, cluster, LOOPBACK, 0, Optional.empty());
      Files.writeString(note, dashboard.address.port() + "\n");
      return dashboard;
    }
  }

  /**
   * Listens on the given address.
   *
   * @param certificate a PEM file with a chain and its key; needed on any address but loopback
   */
  public static Dashboard start(Path clusterFile, Address address, Optional<Path> certificate)
      throws IOException {
    if (certificate.isEmpty() && !address.isLoopback()) {
      throw new BadInputException(
          address + " is not a loopback address, so the dashboard needs a --certificate for TLS");
    }
    Optional<SSLContext> tls = certificate.map(Dashboard::tls);
    return new Dashboard(
        clusterFile, ClusterFile.read(clusterFile), address.host(), address.port(), tls);
  }

  /**
   * Opens the dashboard, signed in. Its key lets the holder read the dashboard and nothing else.
   */
  public URI link() {
    String scheme = server instanceof HttpsServer ? "https" : "http";
    return URI.create(scheme + "://" + address + "/#key=" + watcher.credential().linkKey());
  }

  @Override
  public void close() {
    server.stop(0);
    watcher.close();
  }

  private static SSLContext tls(Path pem) {
    try {
      SslContextBuilder builder = SslContextBuilder.forServer(pem.toFile(), pem.toFile());
      return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    } catch (IllegalArgumentException | SSLException e) {
      throw new BadInputException(
          pem + ": not a readable PEM file with a certificate and its private key", e);
    }
  }

  private static HttpServer listen(InetSocketAddress address, Optional<SSLContext> tls)
      throws IOException {
    if (tls.isEmpty()) {
      return HttpServer.create(address, CONNECTIONS);
    }
    HttpsServer server = HttpsServer.create(address, CONNECTIONS);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.get()));
    return server;
  }
}
