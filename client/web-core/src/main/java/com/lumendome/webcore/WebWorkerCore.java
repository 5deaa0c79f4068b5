package com.lumendome.webcore;

import org.teavm.jso.JSExportClasses;

/**
 * What the decoders' worker loads. It is a module of its own, so that the first picture does not
 * wait for a second copy of the player.
 */
@JSExportClasses(WebDecoding.class)
public final class WebWorkerCore {
  private WebWorkerCore() {}
}
