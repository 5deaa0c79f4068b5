package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.Role;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first origin is down throughout. */
class OriginServerTest {
  private static final int PATIENT_MS = 20_000;

  private static Manifest show;
  private static OriginRig rig;
  private static Node site;
  private static OperatorClient operator;
  private static OriginClient storefront;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    rig = new OriginRig(folder);
    rig.start("origin2");
    site = new Node(rig.file, "s1", Role.EDGE);
    operator = rig.operator;
    storefront = rig.origins;
    show = new Publisher(rig.shows).publish("encore", 1, 2, 0.01, _ -> {});
    storefront.look("encore");
  }

  @AfterAll
  static void stop() {
    site.close();
    rig.close();
  }

  @Test
  void aSiteFetchesOneTileByRange() {
    assertThat(Digest.of(get(show.id() + "/manifest"))).isEqualTo(show.id());
    SegmentIndex index = SegmentIndex.decode(ByteBuffer.wrap(get(show.id() + "/1/index")));
    String pack = "/v1/shows/" + show.id() + "/1/5.pack";
    byte[] tile =
        site.client()
            .get("origin2", pack, index.offset(71, 5), index.size(71, 5), PATIENT_MS)
            .join();
    assertThat(Digest.of(tile)).isEqualTo(index.tileDigest(71, 5));
  }

  @ParameterizedTest
  @CsvSource({
    "ID/2/index, 404",
    "ID/0/6.pack, 404",
    "ID/recipe, 404",
    "ID/-1/index, 400",
    "..%2Fkeys/manifest, 400"
  })
  void whatIsNotPartOfAShowIsNotServed(String path, int status) {
    assertThatThrownBy(() -> get(path.replace("ID", show.id().toString())))
        .cause()
        .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(status));
  }

  @Test
  void theStorefrontGetsTicketsByTitleFromAnyOrigin() throws IOException {
    List<Ticket> tickets =
        storefront.tickets("encore", List.of("ann", "bob", "cy"), 60).stream()
            .map(site.tickets()::verify)
            .toList();
    assertThat(tickets).extracting(Ticket::viewer).containsExactly("ann", "bob", "cy");
    assertThat(tickets).extracting(Ticket::show).containsOnly(show.id());
    assertThat(tickets.getFirst().expires()).isBefore(Instant.now().plusSeconds(61));
  }

  @Test
  void aSiteIssuesNoTicket() {
    assertThatThrownBy(
            () -> post(TicketOffice.ISSUE_PATH, "{\"show\":\"encore\",\"viewers\":[\"a\"]}"))
        .hasMessageContaining("operator credential");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                                 | name a show
          {"show": "encore", "viewers": []}                  | 1 to 5000 viewers
          {"show": "encore", "viewers": [null]}              | a viewer's name
          {"show": "encore", "viewers": "ann"}               | the JSON cannot be used
          {"show": "encore", "viewers": ["a"], "life_s": 1}  | a ticket lasts 2 to
          {"show": "encore", "viewers": ["a"], "life": 60}   | Unrecognized property "life"
          {"show": "opener", "viewers": ["a"]}               | no show has this id or title
          """)
  void aBadOrderIsToldTheCause(String order, String cause) {
    assertThatThrownBy(
            () -> operator.call("origin2", "POST", TicketOffice.ISSUE_PATH, order.getBytes(UTF_8)))
        .hasMessageContaining(cause);
  }

  private static byte[] get(String path) {
    return site.client().get("origin2", "/v1/shows/" + path, PATIENT_MS).join();
  }

  private static String post(String path, String body) {
    return new String(
        site.client().post("origin2", path, body.getBytes(UTF_8), PATIENT_MS).join(), UTF_8);
  }
}
