package com.lumendome.webcore;

import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSObject;
import org.teavm.jso.typedarrays.Int8Array;

/** Asks a site what it makes of a ticket, as a standby, which takes no place. */
public final class WebEnquiry {
  private WebEnquiry() {}

  /** The path and the query, with no ticket. */
  @JSExport
  public static String target() {
    Hello hello =
        new Hello(
            0,
            new WebRandomness().nextLong(),
            Hello.Need.NEWCOMER,
            Hello.MAX_BUFFER_SEGMENTS,
            new Playhead(0, 0, Playhead.PAUSED, 0),
            new LinkReport(0, 0, 0));
    return ViewerCodec.target("", hello.with(Set.of(Ability.STANDBY)));
  }

  /** Reads the site's first message. Its reason is {@code ready}, or that of a goodbye. */
  @JSExport
  public static @Nullable JSObject read(Int8Array bytes) {
    SiteMessage message = SiteCodec.decodeOrPad(ByteBuffer.wrap(bytes.toJavaArray()));
    if (message instanceof SiteMessage.Goodbye it) {
      return answer(WebWiring.word(it.reason()), it.cause(), (double) it.untilOpenMs());
    }
    return message instanceof SiteMessage.Ready ? answer("ready", "", 0) : null;
  }

  @JSBody(
      params = {"reason", "cause", "untilOpenMs"},
      script = "return {reason: reason, cause: cause, untilOpenMs: untilOpenMs};")
  private static native JSObject answer(String reason, String cause, double untilOpenMs);
}
