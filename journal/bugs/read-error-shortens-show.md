# A read error made a shorter show, which publishing again kept

**Found by** an independent model tester of video publishing.

**How it showed.** The film's disk failed for the second half of the file. `publish` exited with 0, and the same command on a healthy disk found that show and kept it.

**Cause.** ffmpeg takes a failed read for the end of its input, prints an error and exits with 0. The error became a warning of damage.

**Fix.** An error of the system ends the publish with 3. After any other error, the decoded length must be that of the file's packets, within 1.5 s. The segment before a failure is made again, since its last frames may have been cut. The encoding's version rose, so a film that an earlier release published is encoded anew.

**Not chosen.** ffmpeg's `-xerror` stops at any damage, and so would refuse a broadcast with one bad packet.

**Cost.** Publishing an earlier release's film again takes a whole encode, and may give a new id.

**Test.** `WrongFilmsTest.aPictureThatCannotBeReadToItsEndIsNoShorterShow`.
