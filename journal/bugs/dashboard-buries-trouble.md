# Fireworks buried a crash, cells looked alike, and the search missed states

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** A firework at many sites pushed a crash out of sight in the events. With nine or more edges, cells had the same name. A search for "up" or "sends" found nothing.

**Cause.** The server kept fireworks apart, but the page merged them into one list of four visible lines. A small cell kept the last three letters of its id, and ids often end alike. The search knew only the badges' labels, which are not the legend's words, and a sound site has no badge.

**Fix.** Fireworks and moves have a list of their own. A cell is as wide as its name, and when names are many, only the words with which a whole region's begin are left out. The search also knows each health and the legend's words.

**Test.** `DashboardFiguresIT#fireworksDoNotBuryACrash`, `DashboardFiguresIT#cellsHaveNamesThatDiffer` and `DashboardFiguresIT#theSearchKnowsTheStatesByTheLegendsWords`.
