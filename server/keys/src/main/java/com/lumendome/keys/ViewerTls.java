package com.lumendome.keys;

import com.lumendome.config.Member;
import com.lumendome.media.BadInputException;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/** What a site shows viewers: a certificate that the operator put there, or else the node's own. */
public record ViewerTls(SslContext server, CertificateEnd end) {
  /** At a start, when there is nothing better to keep. Viewers judge its dates by their clocks. */
  public static ViewerTls read(Keys keys, Member site) {
    return read(keys, site, false);
  }

  /** Also refuses a certificate that is out of date. */
  public static ViewerTls readReplacement(Keys keys, Member site) {
    return read(keys, site, true);
  }

  private static ViewerTls read(Keys keys, Member site, boolean inDate) {
    Path file = keys.viewerIdentityFile(site.id());
    if (Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      return of(keys.identityFile(site.id()), NodeTls.checkedIdentity(keys, site));
    }
    if (!Files.exists(file)) {
      throw new BadInputException(file + ": a broken link, or in a folder that cannot be read");
    }
    Identity shown = keys.viewerIdentity(site.id());
    if (inDate) {
      shown.checkDates(file, "");
    }
    return of(file, shown);
  }

  private static ViewerTls of(Path file, Identity shown) {
    return new ViewerTls(Tls.viewerServer(shown), CertificateEnd.of(file, shown.certificate()));
  }
}
