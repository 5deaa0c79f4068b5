package com.lumendome.webcore;

import org.teavm.jso.JSExportClasses;

/** What the compiled module exports. */
@JSExportClasses({WebPlayer.class, WebStatus.class, WebEnquiry.class, WebView.class})
public final class WebCore {
  private WebCore() {}
}
