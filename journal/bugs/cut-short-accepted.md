# Files that were cut short were published

**Found by** an independent model tester of video publishing.

**How it showed.** An MP4 with timecode, an MKV with a long caption, an AVI and an MXF each lost their last 70%, and gave a short show with status 0.

**Cause.** One packet of timecode or caption spans the whole film, and the longest stream counted. AVI and MXF end without an error, and ffprobe scales an AVI's length to the bytes that are left.

**Fix.** Only picture and sound count. An AVI is held to its header's count of frames, and an MXF to its stated length, with or without an error.

**Limit.** A transport stream states no length, and has [a check of its own](cut-transport-stream-accepted.md). A loss of under 1.5 s looks like a held last frame.

**The first fix refused a whole AVI** that had been written to a pipe, whose count of frames is a placeholder. An independent model tester of it found that; the test is the film `not-seekable.avi`.

**Test.** `WrongFilmsTest.aFileThatIsCutShortIsRefused`.
