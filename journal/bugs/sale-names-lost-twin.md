# Tickets named an AV1 twin that no origin had

**Found by** an independent model tester of films and their sale.

**How it showed.** The origins lost the AV1 show's folder. Sales still named it, and a device with both codecs heard "unknown show", though its ticket's H.264 show played.

**Cause.** The twin came from the catalogue alone, and sites passed over only a twin that was unpublished.

**Fix.** An origin names only a twin that it can read. For tickets that were sold before the loss, a site whose sources deny the twin turns the connection to the sold show before the welcome. The watch on the ticket and the viewing's record turn with it, so unpublishing the lost twin does not end that viewing.

**Not chosen.** Waiting for the twin's catalog in the handshake, which would slow every failover to a cold site.

**Cost.** A sale from a folder reads three more small files.

**Test.** `HeldCopiesTest.aTicketNamesOnlyATwinThatIsHeld` and `TwinsIT.aSiteFallsBackFromATwinThatWasLostAfterTheSale`.
