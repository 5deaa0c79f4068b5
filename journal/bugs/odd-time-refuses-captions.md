# One odd time refused all captions

**Found by** an independent model tester who replayed faults reported to other players.

**How it showed.** A rounded `,1000`, six decimals or a start just before 0 had the file refused.

**Cause.** The pattern took three decimals and no sign.

**Fix.** It takes those, and 60 seconds. A caption begins at 0 at the earliest.

**Cost.** None.

**Test.** `CaptionsTest.aTimeThatIsALittleOffTheFormIsRead`.
