# A remembered place makes the page miss a showing's start

**Found by** an independent model tester of the clients.

**How it showed.** In Chromium, play a show on demand, pause, move the bar to 1:40 and close the tab. Then open the same viewer's link for a showing of it, in the lobby, over a round trip of 300 ms. Ten seconds into the showing the page still held the picture of 1:40, with "You are ahead of the showing". That happened in two of two runs, and once with no delay on a machine that was short of CPU. The place must be a whole second, unless two segments are checked between two ticks. With no remembered place, the page played 7 to 480 ms in the lobby in 16 of 16 tries.

**Cause.** The page's lead of 600 ms is over when the first burst comes, so nothing holds the playhead. `steer` in `showing.js` does nothing until the manifest is checked, and the base layer's check ends just after that. The next `Playhead.advance` then comes before the next `steer`, and plays a few ms. The remembered place now counts as shown, and a showing never goes back. Besides, `BurstBuilder.flush` puts *showing start* after the base layer, so a slow page can move before it knows of the start. Its wait in the lobby is then recorded as a stall, which was seen once.

**Open.**
