package com.lumendome.tickets;

import com.lumendome.keys.Ticket;
import com.lumendome.keys.Tickets;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.util.Date;
import java.util.Optional;

/**
 * A site's word that a ticket's viewing began in time. It is a JWT that holds the ticket, so that a
 * site's secret cannot make a viewing that no origin sold, and repeats the claims that the players
 * of release 0.6.1 read.
 *
 * @param ticket not checked yet
 */
record Pass(SignedJWT jwt, String ticket) {
  /** The longest ticket makes one of 6,300. A site takes a request line of 8,192. */
  static final int MAX_LENGTH = 6_500;

  private static final String TICKET_CLAIM = "ticket";
  private static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);
  private static final String PREFIX = HEADER.toBase64URL() + ".";

  static String seal(String signedTicket, Ticket ticket, String secret) {
    String showing = ticket.extras().showing();
    SignedJWT jwt =
        new SignedJWT(
            HEADER,
            new JWTClaimsSet.Builder()
                .subject(ticket.viewer())
                .claim(Tickets.SHOW_CLAIM, ticket.show().toString())
                .expirationTime(Date.from(ticket.ends()))
                .claim(
                    Tickets.TWIN_CLAIM, ticket.extras().twin().map(Digest::toString).orElse(null))
                .claim(Tickets.SHOWING_CLAIM, showing.isEmpty() ? null : showing)
                .claim(TICKET_CLAIM, signedTicket)
                .build());
    try {
      jwt.sign(new MACSigner(secret));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot seal a pass", e);
    }
    return jwt.serialize();
  }

  /** Empty if the text does not claim to be a pass. */
  static Optional<Pass> parse(String text) {
    if (!text.startsWith(PREFIX)) {
      return Optional.empty();
    }
    if (text.length() > MAX_LENGTH) {
      throw new BadInputException("a pass has at most " + MAX_LENGTH + " characters");
    }
    try {
      SignedJWT jwt = SignedJWT.parse(text);
      String ticket = jwt.getJWTClaimsSet().getStringClaim(TICKET_CLAIM);
      if (ticket == null) {
        throw new BadInputException("the pass holds no ticket");
      }
      return Optional.of(new Pass(jwt, ticket));
    } catch (ParseException e) {
      throw new BadInputException("the pass is not a signed JWT", e);
    }
  }

  boolean isSealedWith(String secret) {
    try {
      return jwt.verify(new MACVerifier(secret));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot check a pass", e);
    }
  }
}
