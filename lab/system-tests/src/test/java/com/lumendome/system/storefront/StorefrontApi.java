package com.lumendome.system.storefront;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.Json;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.transport.client.OperatorClient;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Calls an origin as the OpenAPI file says, and holds each request and answer to that file. */
final class StorefrontApi {
  static final JsonNode FILE =
      new YAMLMapper()
          .readTree(Path.of(System.getProperty("lumen.root"), "docs/reference/storefront.yaml"));

  private final ClusterFile cluster;
  private final Set<String> called = new HashSet<>();

  StorefrontApi(ClusterFile cluster) {
    this.cluster = cluster;
  }

  /** {@code {show}} in the path stands for the show encore. */
  JsonNode get(String path, String query) throws IOException {
    return call("get", path, query, "");
  }

  JsonNode post(String path, String body) throws IOException {
    check(
        FILE.get("paths").get(path).at("/post/requestBody/content/application~1json/schema"),
        Json.MAPPER.readTree(body));
    return call("post", path, "", body);
  }

  List<String> uncalledPaths() {
    return FILE.get("paths").propertyNames().stream().filter(it -> !called.contains(it)).toList();
  }

  byte[] callAs(Privilege credential, String method, String target, String body)
      throws IOException {
    Keys keys = new Keys(cluster.settings().keys());
    try (OperatorClient client =
        new OperatorClient(
            cluster,
            keys.token(credential).orElseThrow(),
            keys.authorities(),
            Duration.ofMinutes(1))) {
      return client.call("origin1", method, target, body.getBytes(UTF_8));
    }
  }

  private JsonNode call(String method, String path, String query, String body) throws IOException {
    JsonNode operation = FILE.get("paths").get(path).get(method);
    String credential = operation.at("/security/0").propertyNames().iterator().next();
    JsonNode answer =
        Json.MAPPER.readTree(
            callAs(
                Privilege.valueOf(credential.toUpperCase(Locale.ROOT)),
                method.toUpperCase(Locale.ROOT),
                path.replace("{show}", "encore") + query,
                body));
    check(operation.at("/responses/200/content/application~1json/schema"), answer);
    called.add(path);
    return answer;
  }

  /** The file lets later releases add fields. This one must have none that it lacks. */
  private static void check(JsonNode schema, JsonNode value) {
    ObjectNode closed = (ObjectNode) schema.deepCopy();
    JsonNode schemas = FILE.at("/components/schemas").deepCopy();
    close(schemas);
    closed.putObject("components").set("schemas", schemas);
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(closed)
                .validate(value))
        .as(value::toString)
        .isEmpty();
  }

  private static void close(JsonNode schema) {
    schema.forEach(StorefrontApi::close);
    if (schema instanceof ObjectNode object && object.has("properties")) {
      object.put("additionalProperties", false);
    }
  }
}
