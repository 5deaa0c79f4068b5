# A failed read gave a part, or a cut, wrong frames

**Found by** an independent model tester of films and their sale.

**How it showed.** One read of an MKV failed while a part was encoded. ffmpeg went on at the next cluster, and other frames stood in for 14 lost ones. `--part` and `--join` exited with 0. So did a publish with `--seconds`.

**Cause.** ffmpeg remembers a failed read, and names it when it comes to the film's end. A decoder that is stopped earlier was never asked.

**Fix.** A decoder that has not come to a clean end is confirmed: the same seconds are decoded again, and their checksums compared. If they differ, the first decoder runs on to the end, where ffmpeg says whether a read failed. A mere difference is no failure, since a decoder's threads may hide real damage differently each time. Sound that is cut, and the samples that choose the quality, are also read twice. A refusal counts only if a second run repeats it, so a disk's fault is not blamed on the film. A part now also warns of damage, which only the last one did.

**Not chosen.**
- Reading ffmpeg's errors before each second is kept. Matroska's reader says "Read error" at once, but nothing obliges the others to say anything.
- Having Java serve the film to ffmpeg over a local port. It would see every failure, but would open the film to the machine's other users.
- Always decoding to the end. The first of 100 parts would decode the whole film.

**Cost.** A part, a cut and a damaged film are decoded twice, and encoded once.

**Test.** `MisreadFilmsTest.decodersThatStopBeforeTheEndGiveTheSamePictureAndSound`, which fails each read in turn through a preloaded library. Its first films took 200 reads and over five minutes, so they are now about 100 kB.
