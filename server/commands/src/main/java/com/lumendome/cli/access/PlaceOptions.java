package com.lumendome.cli.access;

import com.lumendome.media.BadInputException;
import com.lumendome.routing.AddressRanges;
import com.lumendome.routing.ViewerPlace;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says where a viewer is. */
final class PlaceOptions {
  @Option(
      names = "--location",
      paramLabel = "LAT,LON",
      description = "Where the viewer is, such as 59.9,10.7.")
  private @Nullable String location;

  @Option(
      names = "--address",
      paramLabel = "IP",
      description = "The viewer's address, which is looked up in address_ranges.")
  private @Nullable String address;

  Optional<ViewerPlace.At> location() {
    return Optional.ofNullable(location)
        .map(
            text -> {
              if (ViewerPlace.parse(text) instanceof ViewerPlace.At at) {
                return at;
              }
              throw new BadInputException(
                  "--location takes LATITUDE,LONGITUDE in degrees, such as 59.9,10.7");
            });
  }

  Optional<String> address() {
    return Optional.ofNullable(address)
        .map(text -> AddressRanges.parseAddress(text).getHostAddress());
  }
}
