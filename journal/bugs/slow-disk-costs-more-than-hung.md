# A slow disk costs more sharpness than a hung one

**Found by** a model, while it [looked for stalls from slow disks](../base-mirror.md#a-slow-disk). It is open.

**How it shows.** A simulated site has 100 viewers, a warmed disk, and origins that are 100 ms away. The mean in view is 32.5 dB if the disk does 600 operations a second, and 37.5 dB if it does 200 or hangs. With near origins, the slow disk was not 1 dB worse than the hung one. The first finding was of 5.6 dB.

**Cause.** A disk that only falls behind is sold less, and is not passed over, though the origins could send the rest.

**Test.** `FarOriginAndSlowDiskTest.aDiskThatFallsBehindIsNoWorseThanAHungOne`, which is marked as a known bug.
