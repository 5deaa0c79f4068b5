package com.lumendome.edge.server.tick;

import com.lumendome.edge.server.port.SiteInbox;
import com.lumendome.edge.server.write.WriteDispatcher;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.viewings.ViewingTap;
import com.lumendome.edge.viewings.Viewings;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.traces.UploadFence;
import java.util.function.LongSupplier;

/** Lets the {@link Viewings} listen to each connection, once the site has had the message. */
public record TappedInbox(SiteInbox site, Viewings viewings) implements SiteInbox {
  @Override
  public WriteDispatcher outbox() {
    return site.outbox();
  }

  @Override
  public UploadFence fenceFor(String viewer, Digest show) {
    return site.fenceFor(viewer, show);
  }

  @Override
  public Visit enter(ViewerLink link, String viewer, Digest show, Hello hello, UploadFence fence) {
    ViewingTap tap = viewings.tap(viewer, show, hello);
    tap.explainBlurWith(link::limit);
    link.sold().ifPresent(tap::playsTwinOf);
    tap.soldAs(link.sale());
    link.recordedBy(viewings.wall()::millis);
    return new Tapped(site.enter(link, viewer, show, hello, fence), tap);
  }

  @Override
  public void waited(long queuedUs) {
    site.waited(queuedUs);
  }

  @Override
  public void refused(String viewer, Digest show, Goodbye goodbye) {
    viewings.refused(viewer, show, goodbye.cause());
  }

  private record Tapped(Visit visit, ViewingTap tap) implements Visit {
    @Override
    public void receive(ViewerMessage message) {
      visit.receive(message);
      tap.received(message);
    }

    @Override
    public void send(SiteMessage message) {
      visit.send(message);
    }

    @Override
    public void told(Goodbye goodbye) {
      tap.told(goodbye);
    }

    @Override
    public void fellBackTo(Digest show) {
      tap.fellBackTo(show);
    }

    @Override
    public void countBytesWith(LongSupplier written) {
      tap.countBytesWith(written);
    }

    @Override
    public void leave() {
      visit.leave();
      tap.closed();
    }
  }
}
