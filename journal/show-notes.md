# Notes and corrections

**Problem.** Chapters, subtitles and covers were dropped, and a typo in a title cost a whole encode: 168 core-hours for two hours.

## Where notes live

They must be editable, the same everywhere, backed up, and gone with the show.

| Option | Verdict |
|---|---|
| All in the control log | About 1 MB a show would be 1 GB in every node for 1,000 shows |
| All in the show's folder | Origins with folders of their own would differ after any missed edit |
| The log names files by digest, and they lie in the show's folder | Chosen. With 1,000 set lists of 25 songs, a registrar's folder is 2.5 MB |

A publish may come before the cluster runs, so it leaves an offer in the folder. The first design applied an offer only to a show without notes, which lost the film's captions if an edit came first, and a plain rendition that was added later. Now an offer fills in whatever was never set, and a removal is a value, so the order does not matter.

Players get notes from sites, since those are the only nodes that a viewer must be able to reach. Thumbnails come one at a time, and not as a sheet, so that a range holds for them.

## Sound at a cut

Only the second on each side of a seam is encoded again, by an encoder that first hears the second before. The same trick encodes a new mix in runs of 120 s side by side.

The first test of clicks took the second difference of a tone, and found none even in a plain splice of packets (12 of 32,768): Opus's overlap smooths a jump over 2.5 ms. The test now measures the distance from a steady tone over half a millisecond. Of the tone's height, a plain splice gives 0.259, and the correction 0.026, which is what its fade of 40 ms gives by itself.

A cut that misses a key frame is refused, with the nearest that works. To round silently would part cameras whose GOPs differ.

## Times

One run each, on five idle cores that also ran the nine nodes, with 1,000 shows. The show was two hours of 4K, made of hard links to 8 s of a real film, so its files were in the page cache. No bucket was timed.

| Command | s |
|---|---|
| `publish --from`, a new title | 16.5 |
| The same, with three seams | 10.9 |
| The same, with a new sound from FLAC | 36.5 |
| `about`, setting 24 songs, 2,400 captions and a poster | 3.4 |
| `about`, reading | 2.5 |
| `shows`, for comparison | 2.8 |

With a TLS handshake, a site gave the index, the captions, the poster or a thumbnail in 9 to 11 ms once it had the file. Captions for a range took 57 to 100 ms, since each request parsed them all; a site now keeps each range's text, which was not timed again.
