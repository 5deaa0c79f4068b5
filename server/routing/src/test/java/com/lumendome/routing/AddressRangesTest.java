package com.lumendome.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressRangesTest {
  @TempDir Path folder;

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

  private static String placeOf(AddressRanges table, String address) {
    return table.placeOf(AddressRanges.parseAddress(address)).text();
  }

  private AddressRanges table(String text) throws IOException {
    ClusterFile cluster = LocalCluster.create(folder.resolve("cluster.yaml"), 2);
    return AddressRanges.read(
        Files.writeString(folder.resolve("ranges.csv"), text),
        new SiteDistances(FleetMap.of(cluster)));
  }
}
