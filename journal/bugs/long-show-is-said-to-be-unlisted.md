# The publish of a long show said that no origin lists it

**Found by** an independent model tester.

**How it showed.** Publishing a show of 86,400 s said "no origin lists it", just before one did.

**Cause,** by reading the code. An origin waits 2 s for its storage, and looking for 600,000 files takes longer. The copy then counted as unreadable. That also refused sales of the title's last version, since an unreadable copy may be the newest.

**Fix.** An origin says that a copy is still being checked. The command waits for that, `shows` says so, and the last version is sold meanwhile.

**Test.** `HeldCopiesTest.theLastVersionIsSoldWhileTheNextIsBeingChecked`.
