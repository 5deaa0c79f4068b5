# Two eyes, VR180 and ambisonic sound

**Problem.** `publish` kept one eye, refused VR180 and mixed ambisonics down to fixed stereo. Bids, proofs, indexes and the limit of three decoders were to stay as they are.

## Two eyes

| Option | Frames to decode for 24 tiles at 30 a second | Older players |
|---|---|---|
| The right eye's frames as further chunks of the tile | 1,500 a second | Show the left eye |
| **One picture, left above right** | 750 a second | Say that they cannot show it |

These were compared on paper. A Snapdragon 865 decodes 960 frames a second whatever their size, so the first would have cut a view to 11 sharp tiles on the very device that stereo is for. The price of the second is that a flat screen decodes an eye that it does not show, and that the manifest needs a new line.
A Java application must call `twoEyes()`, since one that was written for 0.5.0 would draw both eyes squeezed into each cell.

A level keeps its bytes, so each eye gets half. The base picture is 1,344 pixels wide in place of 1,920, which keeps its pixels about the same. Sixteen references of an 8K stereo tile are 51,200 macroblocks, over the 34,816 of H.264's level 4.2, so stereo streams say level 5.1. What the halved bytes cost in PSNR was not measured, for want of real stereo footage.

The first test film had fresh luma noise in every frame. At the top two levels SVT-AV1 1.4 then left about 35 of a second's million V samples off by 7 to 32, nearly all in the top three rows of either eye, and the browser's test of every pixel caught them. ffmpeg decodes the same values, so they are the encoder's. The film's noise now stands still.

## VR180

A grid of its own would have changed every bid and index. Instead the back six columns are black, and the index calls them perfect at level 0. No sharp tile can better that, so the auction sells none, and the show is an ordinary `video1` that 0.5.0 plays. The ladder and the base layer get half their bytes, and each row encodes one black tile for all six.

ffmpeg 5.1 does not report the mesh with which VR180 cameras describe their fisheye lenses, so `--degrees 180` would have published two circles as a half sphere. The box is now looked for, and refused. A 2:1 frame of two eyes side by side with no spherical tag is either VR180 or a squeezed sphere, and is still refused.

## Sound

| Option | Needs | Older nodes and players |
|---|---|---|
| One Opus stream of four channels, mapping family 2 | A multistream decoder, and a new manifest line | Refuse the show |
| **The old stereo, and a second stereo stream of Z and X** | Two plain decoders | Play it in stereo |

The old mix was already two cardioids, (W + Y) / 2 and (W - Y) / 2, from which W and Y come back by a sum and a difference. The format has always said to ignore bytes after the sound, so the second stream goes there and announces itself. It takes 12,200 of the base layer's 150,000 bytes.

Both players turn the two cardioids with the head. Facing the stage, that is exactly the old mix. It gives no cue of front or height while the head is still, as a head-related filter would; a Java application can hand `ambix()` to its platform for that.

A head-locked pair would need a third stream, and subtracting it from the first would leave its coding noise. It stays in the first stream, and so turns with the rest, which `publish` says.
