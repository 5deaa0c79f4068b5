# A viewer whose AV1 is withdrawn is sent for a refund

**Found by** an independent model tester of the viewer's page.

**How it showed.** Only the AV1 show was unpublished. The page said that the show was no longer available, though a reload played it in H.264.

**Cause.** A sitting keeps to one codec, and every unknown show had one message.

**Fix.** A page that played the twin says that this version is withdrawn, and offers a reload. It does not reload by itself, since a site that welcomes AV1 and then loses it would make a loop.

**Cost.** If both are unpublished, the viewer learns that only after the reload.

**Test.** `BrowserMessagesIT.aViewerIsRoutedForAv1AndGoesOnInH264WhenThatIsWithdrawn`.
