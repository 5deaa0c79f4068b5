package com.lumendome.lab.compare;

import static com.lumendome.node.ops.Table.cell;

import org.jspecify.annotations.Nullable;

/** The views of one picture that a comparison gives, since any one of them can be gamed. */
public enum PictureMeasure {
  /** The same as {@link Measure#WORST5}. */
  WORST5("worst 5%"),
  SOLID_WORST5("by solid angle"),
  WORST1_FRAMES("worst 1% of frames"),
  MEAN("mean"),
  WORST5_SSIM("SSIM, worst 5%"),
  MEAN_SSIM("SSIM, mean");

  private final String label;

  PictureMeasure(String label) {
    this.label = label;
  }

  String label() {
    return label;
  }

  String text(@Nullable Double figure) {
    return cell(isSsim() ? "%.4f" : "%.2f", figure);
  }

  /** SSIM too is close to linear in the logarithm of the link, once it is in dB. */
  double inDb(double figure) {
    return isSsim() ? -10 * Math.log10(1 - figure) : figure;
  }

  private boolean isSsim() {
    return this == WORST5_SSIM || this == MEAN_SSIM;
  }
}
