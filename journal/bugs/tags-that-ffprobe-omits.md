# Fisheye and stereo films were published as one plain sphere

**Found by** independent model testers of films and of outside formats.

**How it showed.** A WebM with a mesh projection, an MP4 with its right eye on the left, and an MKV whose XML tag said top-bottom were each published as one equirectangular picture.

**Cause.** ffprobe passes over values that it does not know, and no tag meant one eye's sphere.

**Fix.** The packager reads the MP4's boxes, the XML and Matroska's projection itself, and refuses an unknown value by name. `--eyes` still overrides a stereo tag.

**Test.** The first three of `SphereTagsTest`.
