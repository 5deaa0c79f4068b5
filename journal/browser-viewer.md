# The browser as a client

## Getting into a cluster

**Problem.** Sites show certificates from the cluster's own authority. A browser refuses them, and for a
WebSocket it neither asks the user nor tells the page why. A first try should still take one link.

| Option | Verdict |
|---|---|
| Add the authority to the browser | It can sign for any name, so a demo would leave the user's whole browser trusting a key in a temporary folder |
| A browser flag that pins the sites' keys | One browser, a separate profile, and a long command |
| Let a site take plain connections from loopback beside TLS | Works by default, but a port that is documented as TLS no longer is, and a local proxy makes everyone look like loopback |
| Relay through the dashboard | A second data path that the product never uses, with neighbors' addresses rewritten. A failover would test the relay |
| `security: plain`, which exists and is refused beyond loopback | Chosen. No new path; it costs `init --plain`, and `demo --keep` runs without TLS |

None of the others was built. The judged demo keeps TLS.

## What writing from the page alone found

The client was written without reading the Java player, codec or site. Its first six tests against a
real cluster passed on their first run, so no layout or proof rule was wrong. The page left these open,
and now says them:

- A cluster without TLS speaks `ws://`.
- "One of your own" counters cannot mean any that you have used: two windows both begin at 1, and each
  would take the other for itself and reconnect.
- "Under 2 s of base layer, and none for 700 ms" is true in the last 2 s of every show, and after every seek.
- A buffer that sinks from 10 s towards 4 s is the auction's read-ahead at work. It looked like a bug.

## Drawing

Tiles hold no picture, and coloured squares do not show what a level means. The page paints one
panorama, and a shader samples it in blocks whose size follows each tile's level. The player runs on a
timer, not on frames, so software rendering on a busy machine costs frames and not the connection.

## Chromium holds sockets back

After a long outage, the next failover took seconds, though every site was well. Chromium delays each new WebSocket by 1 to 5 s times
2^(n - 16), where n is the sockets that are connecting, plus those that failed for each that opened, over the last few minutes. It also connects
one socket to an address at a time. A plain request is under neither rule.

| Option | Verdict |
|---|---|
| Allow for the delay in the rule's patience | The dial is still 1 to 5 s late, and promise 5 gives 3 |
| Dial so seldom that n stays low | Eight dials in four minutes would make every outage last half a minute longer |
| Send a plain request before every dial | A second handshake in every failover, when sites can least afford it |
| Send one only after eight sockets in a row have not opened, or while one to that address is still connecting | Chosen. The delay stays under 20 ms, and an ordinary failover pays nothing |

Only the last was built. A proxy that answers for a dead site defeated it, until [the page could read that answer](bugs/proxy-delays-browser-dials.md).

## Hedging by deadline

`failover/` is a port of the Java player's [rules](../docs/reference/protocol.md#failing-over), file for file. The old rules were last in commit caa082b. The page differs in three
ways. It checks hashes apart from the arrival of bytes, so a base layer that is being checked counts as come. It skips one decision after it
has been held up, since its timers may run before its sockets are read. And it goes on bidding for sharp tiles when it runs late.

These are three runs each of headless Chromium, over TLS, against three sites on loopback, on cores that other work shared. A relay made the
outages and the slow link. The slow link had tiles of real size; the other runs had a twentieth of that.

| | Old rules | Hedging |
|---|---|---|
| Bidding elsewhere after a crash, ms | 190 to 219 | 136 to 290 |
| The same after a pause, ms | 417 to 457 | 418 to 521 |
| Playing after an outage of 40 s, ms | 805 to 1,645 | 208 to 1,181 |
| A failover 3 s after that, ms | 1,211 to 2,684 | 91 to 100 |
| Sockets in that story | 63 to 66 | 10 |
| Mean level in view on 4 Mbps | 1.30 to 1.37 | 2.12 to 2.17 |

Neither stalled at a crash or a pause, which a standby already handled. The gain after an outage is that of the plain request, and the gain on the slow
link is that of leaving a burst's first TLS record out of its timing; neither was measured without the new rule. On 2 Mbps, twelve moves each
continued a base layer from its middle, with no stall. One run each of a pause, a drain and a crash had no stall against sites of 0.2.0 and of 0.3.0.
The code did not shrink: it went from 777 lines to 1,132.
