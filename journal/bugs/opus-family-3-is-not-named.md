# Opus of mapping family 3 was refused without a cause

**Found by** a model that followed a lead from reading the packager.

**How it showed.** An MP4 with such sound "cannot be read as an MP4", since "ffmpeg ended with status 1". The files were made by changing the family in the header.

**Cause.** ffprobe 5.1 gives up on the whole file.

**Fix.** When ffprobe fails, the Opus headers are searched, and the refusal names the family and what to export.

**Test.** `SphereTagsTest.opusOfMappingFamily3IsRefusedByName`.
