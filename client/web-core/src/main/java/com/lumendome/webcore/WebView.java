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
  private final NearbyTiles tiles = new NearbyTiles();

  @JSExport
  public WebView() {}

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
  public Float32Array shares(Gaze gaze, Shape shape) {
    return Float32Array.fromJavaArray(tiles.inView(pose(gaze), lens(shape)));
  }

  /** The same for the view to which the head is turning, whose tiles are worth decoding. */
  @JSExport
  public Float32Array coming(Gaze gaze, Shape shape, double nowMs) {
    return Float32Array.fromJavaArray(
        tiles.coming(pose(gaze), lens(shape), (long) (nowMs * 1_000)));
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
