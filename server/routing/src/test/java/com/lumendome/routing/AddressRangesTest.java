package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AddressRangesTest {
  @TempDir static Path folder;
  private static ClusterFile cluster;

  @BeforeAll
  static void createCluster() throws IOException {
    cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
  }

  @Test
  void aLineOfARemovedSiteIsSkippedAndNamed() throws IOException {
    AddressRanges table = table("10.0.0.0/8,s1\n10.1.0.0/16,s9\n");

    assertThat(placeOf(table, "10.1.2.3")).isEqualTo("s1");
    assertThat(table.skipped().orElseThrow()).contains("ranges.csv:2: ");
  }

  @Test
  void anIpv6RangeHoldsNoIpv4Viewer() throws IOException {
    AddressRanges table = table("10.0.0.0/8,s1\n::/0,s2\n");

    assertThat(placeOf(table, "203.0.113.9")).isEmpty();
    assertThat(placeOf(table, "::ffff:10.0.0.1")).isEqualTo("s1");
    assertThat(placeOf(table, "2001:db8::7")).isEqualTo("s2");
  }

  @Test
  void anIpv6AddressMayEndInDotsButAnIpv4AddressIsWhole() {
    assertThat(AddressRanges.parseAddress("64:ff9b::192.0.2.33"))
        .isEqualTo(AddressRanges.parseAddress("64:ff9b::c000:221"));
    assertThatThrownBy(() -> AddressRanges.parseAddress("192.0.2"))
        .hasMessageContaining("not '192.0.2'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"10.0.0.0/8\",\"59.9\",\"10.7\",\"NO\"\n\"2001:db8::/32\",\"s2\",\"SE\"\n",
        "10.0.0.0/8;59,9;10,7;NO\r\n;;;\r\n2001:db8::/32;s2;;SE\r\n",
        "Ranges of 2027\n\nrange\tsite\tlat\tlon\tcountry\n10.0.0.0/8\t\t59.9\t10.7\tNO\n2001:db8::/32\ts2\t\t\tSE",
        "\uFEFF# \"ours\n10.0.0.1,\"59.9,10.7\",no,\n  # a,\"b\n2001:db8::7,s2,SE,,\n"
      })
  void aTableIsReadAsASpreadsheetSavesIt(String text) throws IOException {
    AddressRanges table = table(text, RouterTest.ring(4));

    assertThat(placeOf(table, "10.0.0.1") + countryOf(table, "10.0.0.1")).isEqualTo("59.9,10.7NO");
    assertThat(placeOf(table, "2001:db8::7") + countryOf(table, "2001:db8::7")).isEqualTo("s2SE");
    assertThat(countryOf(table, "2001:db9::7")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "range,lon,lat~10.0.0.0/8,10.7,59.9|:1: put the latitude before",
        "range,site~~10.0.0.0/8,\"s1|:3: a quote is misplaced",
        "10.0.0.0/8,s1~range,site|:2: an address is",
        "Service unavailable|:1: "
      })
  void whatIsNoTableIsRefusedByItsLine(String text, String cause) {
    assertThatThrownBy(() -> table(text.replace('~', '\n'))).hasMessageContaining(cause);
  }

  @Test
  void aTableThatIsWrittenAgainInPlaceChangesNoCountryAtAnyByte() throws IOException {
    String text = "10.0.0.0/8,,SE\n10.1.0.0/16,s1,NO\n2001:db8::/32,,DK\n";
    AddressRanges inUse = table(text);

    for (int written = 0; written <= text.length(); written++) {
      try {
        AddressRanges read = table(text.substring(0, written));
        read.takeOverFrom(inUse, written);
        inUse = read;
      } catch (BadInputException _) {
        // A node keeps the last good table.
      }
      assertThat(inUse.hasCountries()).isTrue();
      assertThat(countryOf(inUse, "10.1.0.1") + countryOf(inUse, "2001:db8::7")).isEqualTo("NODK");
    }
  }

  @Test
  void aChangedRangeCountsAtOnceAndARemovedOneAfterAMinute() throws IOException {
    AddressRanges second = table("10.0.0.0/8,,DK\n");
    second.takeOverFrom(table("10.0.0.0/8,,SE\n11.0.0.0/16,,NO\n"), 0);
    AddressRanges third = table("10.0.0.0/8,,FI\n");
    third.takeOverFrom(second, AddressRanges.LEAVING_US / 2);

    third.expire(AddressRanges.LEAVING_US - 1);
    assertThat(countryOf(third, "10.0.0.1") + countryOf(third, "11.0.0.1")).isEqualTo("FINO");
    third.expire(AddressRanges.LEAVING_US);
    assertThat(countryOf(third, "11.0.0.1")).isEmpty();
  }

  private static String countryOf(AddressRanges table, String address) {
    return table.countryOf(AddressRanges.parseAddress(address));
  }

  private static String placeOf(AddressRanges table, String address) {
    return table.placeOf(AddressRanges.parseAddress(address)).text();
  }

  private static AddressRanges table(String text) throws IOException {
    return table(text, FleetMap.of(cluster));
  }

  private static AddressRanges table(String text, FleetMap fleet) throws IOException {
    return AddressRanges.read(
        Files.writeString(folder.resolve("ranges.csv"), text), new SiteDistances(fleet));
  }
}
