package com.lumendome.transport.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.host.Json;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Tls;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.http.HttpError;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.io.ModalCloseable;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Makes HTTP requests of nodes with the operator credential. Calls block, and any thread may make
 * them. They throw {@link HttpError} for a status other than success.
 *
 * <p>It is not built on the JDK's client, which dials only the first address of a name.
 */
public final class OperatorClient implements AutoCloseable {
  private static final int MOST_CONNECTIONS = 4_096;

  private final ClusterFile cluster;
  private final String authorization;
  private final CloseableHttpClient client;

  /** The dashboard asks every node twice a second, and the cluster file finds one by a search. */
  private final Map<String, Member> members = new ConcurrentHashMap<>();

  /** {@code timeout} bounds each silence of a node, and not a whole answer. */
  public OperatorClient(ClusterFile cluster, Duration timeout) {
    this(cluster, Privilege.OPERATOR, timeout);
  }

  /** For a machine that may have only the credential for this need. */
  public OperatorClient(ClusterFile cluster, Privilege needed, Duration timeout) {
    this(
        cluster,
        new Keys(cluster.settings().keys()).tokenToSend(needed),
        new Keys(cluster.settings().keys()).authorities(),
        timeout);
  }

  public OperatorClient(
      ClusterFile cluster, String token, List<X509Certificate> authorities, Duration timeout) {
    this(
        cluster,
        "Bearer " + token,
        Tls.operatorClient(authorities, cluster.members(), Optional.empty()),
        timeout);
  }

  /** For a node that blocks on its calls. It shows its certificate, and has no credential. */
  public static OperatorClient asNode(ClusterFile cluster, String id, Duration timeout) {
    return asNode(cluster, id, Optional.empty(), timeout);
  }

  /** The same, with the authorization header of the caller on whose behalf the node asks. */
  public static OperatorClient asNode(
      ClusterFile cluster, String id, Optional<String> authorization, Duration timeout) {
    Keys keys = new Keys(cluster.settings().keys());
    return new OperatorClient(
        cluster,
        authorization.orElse("Bearer none"),
        Tls.operatorClient(keys.authorities(), cluster.members(), Optional.of(keys.identity(id))),
        timeout);
  }

  private OperatorClient(
      ClusterFile cluster, String authorization, SSLContext tls, Duration timeout) {
    this.cluster = cluster;
    this.authorization = authorization;
    Timeout silence = Timeout.of(timeout);
    ConnectionConfig connections =
        ConnectionConfig.custom()
            // An address that stays silent must leave time for the name's next.
            .setConnectTimeout(Timeout.of(timeout.dividedBy(2)))
            .setSocketTimeout(silence)
            // A node may have restarted since.
            .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
            .build();
    client =
        HttpClients.createMinimal(
            PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy(
                    new DefaultClientTlsStrategy(tls, HostnameVerificationPolicy.BUILTIN, null))
                .setDefaultConnectionConfig(connections)
                .setDefaultTlsConfig(TlsConfig.custom().setHandshakeTimeout(silence).build())
                .setMaxConnPerRoute(MOST_CONNECTIONS)
                .setMaxConnTotal(MOST_CONNECTIONS)
                .build());
  }

  /** Makes any text safe as one part of a path, or as a value in a query. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public <T> T get(String node, String path, Class<T> type) throws IOException {
    return read(node, call(node, "GET", path, new byte[0]), type);
  }

  public <T> T post(String node, String path, Object body, Class<T> type) throws IOException {
    return read(node, call(node, "POST", path, Json.write(body)), type);
  }

  /** An answer that makes no sense is that node's failure, and not the operator's bad input. */
  private static <T> T read(String node, byte[] answer, Class<T> type) throws IOException {
    try {
      return Json.read(answer, type);
    } catch (BadInputException e) {
      throw new IOException(node + " gave an unusable answer: " + e.getMessage(), e);
    }
  }

  public byte[] call(String node, String method, String path, byte[] body) throws IOException {
    try (InputStream answer = open(node, method, path, body)) {
      try {
        return answer.readAllBytes();
      } catch (IOException e) {
        throw new IOException(node + " broke off its answer: " + e.getMessage(), e);
      }
    }
  }

  /** For answers too large to hold. The caller closes the stream. */
  public InputStream open(String node, String method, String path, byte[] body) throws IOException {
    String base =
        (cluster.settings().tls() ? "https://" : "http://")
            + members.computeIfAbsent(node, cluster::member).address();
    ClassicHttpRequest request =
        ClassicRequestBuilder.create(method)
            .setUri(base + path)
            .setHeader("authorization", authorization)
            .setEntity(body.length == 0 ? null : new ByteArrayEntity(body, null))
            .build();
    try {
      return bodyOf(
          node,
          client.executeOpen(
              new HttpHost(request.getScheme(), request.getAuthority()), request, null));
    } catch (IllegalStateException poolClosed) {
      throw new IOException(node + " at " + base + ": " + poolClosed.getMessage(), poolClosed);
    } catch (IOException e) {
      String cause =
          switch (e) {
            case ConnectException _ -> "cannot connect";
            case SocketTimeoutException _ -> "request timed out";
            case UnknownHostException _ -> "unknown host";
            default -> e.getMessage();
          };
      throw new IOException(node + " at " + base + ": " + cause, e);
    }
  }

  /** Whether the node answers, and says that it is ready. */
  public boolean isReady(String node) {
    try {
      call(node, "GET", "/ready", new byte[0]);
      return true;
    } catch (IOException | HttpError notReady) {
      return false;
    }
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }

  private static InputStream bodyOf(String node, ClassicHttpResponse response) throws IOException {
    HttpEntity entity = response.getEntity();
    InputStream body =
        new FilterInputStream(
            entity == null ? InputStream.nullInputStream() : entity.getContent()) {
          // The entity's own would first read to the end.
          @Override
          public void close() {
            ((ModalCloseable) response).close(CloseMode.IMMEDIATE);
          }
        };
    if (response.getCode() / 100 == 2) {
      return body;
    }
    try (body) {
      throw new HttpError(
          response.getCode(), node + ": " + new String(body.readNBytes(1_000), UTF_8).strip());
    }
  }
}
