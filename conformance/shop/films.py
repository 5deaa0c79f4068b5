"""Three cameras of one concert. They are still enough to get GOPs of 4 s."""

import json
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conformance.history.clients import printed_id
from conformance.machines.isolation import tool

TITLES = ["stage", "drums", "crowd"]
SECONDS = 240
FRAME_RATE = 12
CUE_S = 10


def make(lumen: Path, folder: Path) -> None:
    """Leaves the shows in `shows`, and their ids in `ids.json`."""
    tool(lumen, "init", folder)

    def publish(camera: int) -> str:
        film = folder / f"{camera}.mkv"
        picture = (
            f"testsrc2=768x384:rate={FRAME_RATE},hue=h={camera * 100},noise=alls=12,"
            f"trim=end_frame=1,loop=-1:1[still];testsrc=128x64:rate={FRAME_RATE}[clock];"
            "[still][clock]overlay=320:160"
        )
        tool(
            "ffmpeg", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", f"sine={300 + camera}",
            "-t", str(SECONDS), "-preset", "ultrafast", "-qp", "10", "-pix_fmt", "yuv420p", film,
        )
        return printed_id(tool(
            lumen, "publish", folder / "cluster.yaml", TITLES[camera], "--video", film, "--plain",
        ))

    with ThreadPoolExecutor() as threads:
        shows = dict(zip(TITLES, threads.map(publish, range(len(TITLES)))))
    (folder / "ids.json").write_text(json.dumps(shows))


def key_segments(manifest: bytes) -> Callable[[int], int]:
    """For a segment, the first of its GOP."""
    features = dict(re.findall(rb" (base-gop|base-loop)=(\d+)", manifest))
    gop, loop = int(features.get(b"base-gop", 1)), int(features.get(b"base-loop", 1 << 31))
    return lambda segment: segment - segment % loop % gop


def captions() -> str:
    """Each cue says its own second."""
    return "WEBVTT\n\n" + "".join(
        f"{at // 60:02}:{at % 60:02}.000 --> {at // 60:02}:{at % 60:02}.900\nsecond {at}\n\n"
        for at in range(0, SECONDS, CUE_S)
    )
