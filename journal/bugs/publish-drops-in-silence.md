# Publishing drops parts of a film and says nothing

**Found by** a model tester of publishing.

**How it showed.** A stereo HDR film with ambisonic sound, subtitles and a second language became a flat show in stereo sound. Only the manual said that it would.

**Fix.** `Conversions` lists what is dropped or converted, from the same choices that drive the encoder, and `publish` prints that before it encodes. It also covers wide colors, interlacing, sizes and frame rates over the limits, surround sound and other pictures.

**Test.** `ConversionsTest`.
