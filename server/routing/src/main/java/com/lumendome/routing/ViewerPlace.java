package com.lumendome.routing;

import com.lumendome.config.Coordinates;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Decimals;

/** What is known of where a viewer is. */
public sealed interface ViewerPlace {
  ViewerPlace UNKNOWN = new Unknown();

  /** As a ticket holds it, and as {@link #parse} reads it. */
  String text();

  /** Nothing. */
  record Unknown() implements ViewerPlace {
    @Override
    public String text() {
      return "";
    }
  }

  /** Its nearest site. */
  record Near(String site) implements ViewerPlace {
    @Override
    public String text() {
      return site;
    }
  }

  /** A point on the earth. */
  record At(Coordinates point) implements ViewerPlace {
    public At {
      if (!(Math.abs(point.latitudeDeg()) <= 90 && Math.abs(point.longitudeDeg()) <= 180)) {
        throw new BadInputException("a latitude is -90 to 90 degrees, and a longitude -180 to 180");
      }
    }

    /** To about 10 km, which is enough to choose a site and too little to find a house. */
    @Override
    public String text() {
      return Decimals.rounded(point.latitudeDeg(), 1)
          + ","
          + Decimals.rounded(point.longitudeDeg(), 1);
    }
  }

  /** Takes {@code LATITUDE,LONGITUDE}, a site's id, or nothing. */
  static ViewerPlace parse(String text) {
    int comma = text.indexOf(',');
    if (comma < 0) {
      return text.isEmpty() ? UNKNOWN : new Near(text);
    }
    try {
      return new At(
          new Coordinates(
              Double.parseDouble(text.substring(0, comma)),
              Double.parseDouble(text.substring(comma + 1))));
    } catch (NumberFormatException e) {
      throw new BadInputException(
          "a location is LATITUDE,LONGITUDE in degrees, such as 59.9,10.7", e);
    }
  }
}
