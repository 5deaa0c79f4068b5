package com.lumendome.webcore;

import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.player.predict.NearbyTiles;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSObject;
import org.teavm.jso.JSProperty;
import org.teavm.jso.typedarrays.Float32Array;

/** Which tiles the viewer faces. */
public final class WebView {
  private static final NearbyTiles TILES = new NearbyTiles();

  private WebView() {}

  /** The page's gaze. */
  public interface Gaze extends JSObject {
    @JSProperty
    double getYaw();

    @JSProperty
    double getPitch();
  }

  /** The page's lens. */
  public interface Shape extends JSObject {
    @JSProperty
    double getWidthDeg();

    @JSProperty
    double getHeightDeg();

    @JSProperty
    double getRollDeg();
  }

  /** Each tile's share of the view. */
  @JSExport
  public static Float32Array shares(Gaze gaze, Shape shape) {
    return Float32Array.fromJavaArray(TILES.inView(pose(gaze), lens(shape)));
  }

  /** The same with the tiles that a turn would soon reach, which are worth decoding. */
  @JSExport
  public static Float32Array nearby(Gaze gaze, Shape shape) {
    return Float32Array.fromJavaArray(TILES.shares(pose(gaze), lens(shape)));
  }

  static Pose pose(Gaze gaze) {
    return new Pose(gaze.getYaw(), gaze.getPitch());
  }

  /** Each size of lens has tables of its own, so a window that is resized goes by whole degrees. */
  static Lens lens(Shape shape) {
    return new Lens(whole(shape.getWidthDeg()), whole(shape.getHeightDeg()), shape.getRollDeg());
  }

  private static double whole(double degrees) {
    return Math.max(10, Math.min(170, Math.rint(degrees)));
  }
}
