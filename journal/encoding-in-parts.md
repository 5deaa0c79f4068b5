# Encoding a film in parts

**Problem.** Two hours of 8K take 150 core-hours, and one process decoded the whole film, because a frame's place in time depends on the frames before it. The goal was parts under any job runner, the same id as from one machine, and seven times the speed from eight parts. The speed is **missed** on the one film that was timed: 4.5 times.

## Starting in the middle

The decoder puts each frame right after the last, unless it is due three quarters of a frame from there. So two runs that start at different places can disagree by one frame: for seconds in a film of 29.97, and for good in one whose times waver round a half.

| Option | Cost |
|---|---|
| Decode from the start, and drop the frames before the part | The last part decodes the whole film. Kept for TS, AVI and MXF, whose times a seek can change |
| Round each time by itself | Loses and repeats frames in wavering films, which is why the rule exists |
| **Seek to before a frame that is within a fifth of a frame of the grid** | Such a frame has one place whatever came before. At 29.97 it is at most 20 s back |

The list of packets, which `publish` reads anyway, finds that frame. `-ss` with an equal `-itsoffset` leaves the times exactly as they are without a seek.

That is reasoning about ffmpeg, so the join checks it. Each part records a digest of the pixels of its first second, and of the second after its last. Where two neighbors differ, the join encodes the rest itself. A file whose index calls every frame a key frame shows this in `FilmPartsTest`.

## Speed

The film is 600 s of the real footage at 384 x 192 and 10 frames a second, with sound. It was published on four cores, and as eight parts on four cores each and a join on four, alternately on one idle machine of 32 cores. All six runs gave the same id.

| | Seconds | Core-seconds |
|---|---|---|
| Whole | 318, 301, 336 | 1,253, 1,181, 1,322 |
| Eight parts and the join | 71, 66, 76 | 1,999, 1,870, 2,070 |
| Of which the join | 4.7, 4.0, 5.7 | |

The parts take 60% more CPU. Each one starts a JVM, reads and hashes the film, encodes all of its sound, and tries out the same 24 sample seconds beside its own 75. The rest may be the machine, whose cores are slower when all are busy; the two were not told apart.
A two-hour film has the same 24 samples beside 900 seconds, so it should come much nearer to eight, but that was not measured. Parts could share the samples through their folder, but would then have to wait for each other.
