# A show had the sound of another program

**Found by** an independent model tester of video publishing.

**How it showed.** A transport stream with two programs gave the picture of one and the sound of the other.

**Cause.** Picture and sound were chosen apart.

**Fix.** `Tracks` takes sound only from the picture's program.

**Test.** `OrdinaryFilesTest`, the film `two-programs.ts`.
