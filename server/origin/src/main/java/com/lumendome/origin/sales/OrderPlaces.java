package com.lumendome.origin.sales;

import com.lumendome.config.Coordinates;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.node.door.FrontDoor;
import com.lumendome.routing.AddressRanges;
import com.lumendome.routing.ViewerPlace;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Reads where an order's viewers are. A field has one value for all of them, or a list of one each.
 */
final class OrderPlaces {
  private OrderPlaces() {}

  static List<ViewerPlace> of(TicketOffice.Order order, int viewers, FrontDoor door) {
    JsonNode location = Json.MAPPER.valueToTree(order.location());
    JsonNode address = Json.MAPPER.valueToTree(order.address());
    boolean locationEach = location.isArray() && !location.path(0).isNumber();
    if ((locationEach && location.size() != viewers)
        || (address.isArray() && address.size() != viewers)) {
      throw new BadInputException("a list of locations or addresses has one for each viewer");
    }
    return IntStream.range(0, viewers)
        .mapToObj(
            i ->
                door.placeOf(
                    location(locationEach ? location.path(i) : location),
                    address(address.isArray() ? address.path(i) : address)))
        .toList();
  }

  private static ViewerPlace location(JsonNode pair) {
    if (pair.isNull()) {
      return ViewerPlace.UNKNOWN;
    }
    if (pair.size() != 2 || !pair.path(0).isNumber() || !pair.path(1).isNumber()) {
      throw new BadInputException(
          "a location is [latitude, longitude] in degrees, such as [59.9, 10.7]");
    }
    return new ViewerPlace.At(
        new Coordinates(
            pair.path(0).numberValue().doubleValue(), pair.path(1).numberValue().doubleValue()));
  }

  private static Optional<InetAddress> address(JsonNode text) {
    return text.isNull()
        ? Optional.empty()
        : Optional.of(AddressRanges.parseAddress(text.isString() ? text.asString() : ""));
  }
}
