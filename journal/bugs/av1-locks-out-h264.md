# Adding AV1 to a film of 0.5.0 locked out H.264 devices

**Found by** an independent model tester of films and their sale.

**How it showed.** The same film, title and options in AV1 exited with 0, and the title then sold AV1 alone.

**Cause.** A show of 0.5.0 does not say what it was made from, so the AV1 show was a newer version.

**Fix.** Before it encodes, `publish` refuses an AV1 show that would replace a version in H.264, unless it is given `--av1-only`. Publishing in H.264 first pairs the two.

**Not chosen.** A warning, after which the devices would still be locked out.

**Test.** `TwinsIT.noPublishTakesH264FromATitleUnasked`.
