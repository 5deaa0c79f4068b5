# Embedding, and a page that behaves like a media app

## The problem

A model that tried the product as a seller could not put the player into a page of its own. An iframe was refused by `frame-ancestors`, a script tag by CORS, and its own HTML threw on a missing element. The modules reached for `document`, `history` and `location` as they liked, and three of them ran code as they were imported. The same trial and a hunt for bugs found a dozen faults on phones, in Firefox and in headsets.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a host embeds it | A module with `mount()` | An iframe with `postMessage`: the host must delegate six permissions, storage is partitioned, and every getter becomes asynchronous |
| Isolation | A shadow root, except in `document.body` | A shadow root on our own page too: about 70 tests, and any operator's script, find its elements by id. Prefixed classes: a host's `button { }` would still reach in |
| Styles | A constructed style sheet inside the script | A second file to link. A `<style>` element would need `unsafe-inline` in the host's policy |
| Workers | Their text inside the script, started from blobs | Files beside it. A worker's address must have the page's origin, so no CDN could serve it. The page fetched it only at the first manifest, and stopped for good if the dashboard was restarting then. More retries would have cured only that, and left a page free to meet the workers of another release. The cost is `worker-src blob:` |
| Words | One flat `words.json` | A union type of its keys, which would be a second list. An unknown key is refused at run time instead |
| "Reload" in a host's page | The sitting is ended and made anew | `location.reload()` would empty a shop's basket. Our own page still reloads, through the `restart` event, since that also fetches a newer page |

## Faults, by kind

- **A socket held behind another.** `dialer.js` had Chromium's rule, one socket to a host and port. Firefox has one to an address, whatever the name, which a page cannot see. So the rule no longer guesses: if a socket has not opened after 250 ms and a plain request to its site is then answered first, the older sockets that still connect are closed.
- **Work that grew with the show.** Every second the page compared and copied all unsaved chunks. Now each is stored when it is queued and dropped at its receipt, and the tab's copy holds only what storage has refused.
- **Cookies.** Raising the limit on headers from 8 kB would have multiplied the memory of 1,638 unfinished requests, and any limit that fits would still be below what browsers send. `CookieFilter` drops the bytes as they are read.
- **The gyroscope.** The yaw of the phone's back is undefined when it lies flat, so the page takes the twist about the vertical between two readings. Using differences also starts the show at the stage, where an absolute pitch would show the floor to anybody who holds a phone as usual.
- **Pinch.** Fingers report one at a time, so two that move together seem to spread and close again. Summing steps would turn the view by a zoom that never was, so all is reckoned from where the fingers came down. Each new lens costs the player's predictor about 0.1 s of tables, so it hears of a zoom in steps of 1.5, after the pinch.
- **The headset's panel** is a plane 1.5 m away, not at infinity as the sign was, since in a 3D film a near singer would seem to pass through it. A trigger off the panel still pauses, which opens it, so hands without a grip button reach it too.

## A stall that came out too short

In a whole run of the tests, a page whose search for a home went unanswered reported 1,472 ms of stall, where the search alone leaves 1,500. Time for which the page itself is held up is added to the first picture's deadline, but the search's 2.5 s ran on meanwhile. So a hold-up was excused though it had delayed nothing. The search is now postponed by as much, which also keeps a page that was frozen from giving up with the answers unread.
