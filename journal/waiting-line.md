# Viewers who wait, for a place or for the show

## For a place

**Problem.** With three full sites, a waiting viewer never asked the third, and newcomers took the place that came free there. A player may ask about once a second. It ranked full sites by their last failure and not their last refusal, so the first two used up every turn.

**Options.**

| Option | Verdict |
|---|---|
| Full sites take turns | Kept, but not enough. With `N` sites a viewer asks each every `N` s, and a newcomer asks at once |
| Waiting viewers ask every site every 2 s, and a site keeps a place for the oldest that has | Not built. A viewer that has gone holds the place for as long, and a refusal is work that a full site can least afford |
| **A site keeps a line, and calls its head** | Kept. It costs one message for each free place |

A site calls as many as it has places for, so a line never holds back a place that nobody in it wants. One that does not come within 1.3 s loses its turn, and one that a nearby site reports as its own is skipped at once.
A viewer of a failed site passes the line, since the reserve is its own. Viewers that were refused for want of CPU do not join it: they would all be called, and admitted, in the tick in which the CPU recovered.

Simulated, with three sites of two places each, two waiting viewers and a newcomer, and each of the six places coming free in turn: the longest waiter got it all six times, within 0.29 s. Before, it got two, and the newcomer three.

`FleetStoriesTest` frees a place at each of three sites in turn, and the longest waiter is welcomed after 0.20 to 0.34 s.

Each site has its own line. They agree as far as a viewer has asked all of them in its first seconds.

## For the show

**Problem.** A player sends nothing before its welcome, and a site closed a connection after 4 s of silence. So a site that lacked the show closed its waiting players every 4 s. The site was silent too, so the players also dialed it again.

**Choice.** The 4 s count from the welcome. Before it a site allows a minute, since the place of a player that has died must come free, and a report starts that minute again. The site repeats its pace at each beat, and a player does not give up on a site that speaks and has not welcomed it.

## Steered back to a bad path

A guest whose path to its host was congested fled home, and was steered to the same host again. The host sees only a connection that ends, and home only a viewer that returns, so only the player knows. It now declines for five minutes to be steered to a living site that it left for being kept short. A host that crashed is not shunned.

**Tests.** `WaitingViewersTest`, `ChoiceOfSitesTest` and `BrowserRulesIT`.
