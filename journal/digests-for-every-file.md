# Digests for every file of a show

## The problem

Tiles have digests, and the plain rendition had only names. Testers showed that [a full disk](bugs/full-disk-empties-plain-segments.md) or [a copy that broke off](bugs/keep-skips-notes-and-rendition.md) put damaged segments on sale, that [no command mended them](bugs/repair-skips-plain-rendition.md), and that [two origins gave other bytes](bugs/origins-give-one-path-other-bytes.md) under one path. Each routine that moves a show knew only tiles.

## Where the digests lie

They are in the rendition's ladder. The manifest would have changed the show's id when a rendition is added, and the control log would have needed the upgrade's gate and 0.5 MB for each show. Release 0.7.0 skips the ladder's new field, so a node can go back. The files of notes are named by their digests already.

The ladder used to be written last, as the sign of a whole rendition. Now it goes first: whatever it does not bear out is not served, so a crash amid a mending cannot leave a mixture that passes.

Tiles keep their own routines, which check through the catalog's tree. `Attachments` is the one for all else, and those routines call it.

## Checking what is sent

| Option | Why not |
|---|---|
| Read a file into memory, and check it | 4,096 files of up to 10 MB may be under way |
| Hash while sending, and hold back the end | A range cannot be checked, and every viewer pays for SHA-256 |
| Remember for some seconds that a file was sound | Damage in those seconds is served, and a CDN keeps it for two hours |
| A digest for each piece in the ladder | 12 MB for a show of two hours |

So the first request has the file hashed, and that reading also notes a CRC-32C of every 64 KiB. Each later piece is compared with its checksum, for any range and at any time. A rendition of 0.7.0 goes the same way, with whole boxes of MP4 in place of a stored digest.

## The same bytes at every origin

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Only an `ETag`, or the digest in the path | The cache then gives up the segment, and the viewer still fails |
| No limit on the rate | A grainy film would take many times the stated 14 Mbps |
| A second pass with a quality for each segment | It doubles the time, and grain makes the size hard to predict |
| One thread in the one run of ffmpeg | ffmpeg 5 runs its encoders in turn, so a film would get one core |
| One thread for each segment and rung | Chosen |

Each segment starts with x264's buffer half full, which is where x264 aims to leave it. On noise under a limit of 300 kbps, two whole segments took 296 and 289 kbps.

Adding a rendition to a film of 12 s, 768 pixels and 15 frames a second, on three cores of a busy machine, by turns:

| Release | Seconds | Top rung, bytes | Its luma PSNR, dB |
|---|---|---|---|
| 0.7.0 | 6.3 | 886,621 | 37.99 |
| 0.7.0 | 5.8 | 887,077 | 37.99 |
| 0.7.0 | 6.2 | 886,725 | 37.98 |
| Now | 6.9 | 841,372 | 38.03 |
| Now | 6.6 | 841,372 | 38.03 |
| Now | 6.7 | 841,372 | 38.03 |

The same pieces gave two more fixes. A new rendition is now joined with its sound exactly as a corrected one is, which [put slow films in step](bugs/plain-of-slow-film-is-out-of-step.md), and one segment can be encoded alone, which [gives a cut its end](bugs/cut-shortens-plain-rendition.md).
