# Counting a viewer from its first bid

The dashboard's total goes by viewings' numbers, so that a viewer whom two sites list counts once. An edge learned the number from the player's first report, and an edge that is short of CPU asks for few. A tester then read [0 to 37 viewers of 44](bugs/dashboard-header-misses-viewers.md).

These options were weighed on paper, and none was timed.

| Option | Why not |
|---|---|
| Add up the rows | A viewer that moves counts twice, which is what the numbers had mended |
| Count viewers without a number at once | The same, until their first report, and takeovers still miss them |
| Have players report at once | It adds to the load of the edges that can least bear it |
| Number a viewing by its viewer's name alone | Whoever reads an edge's status could test it for a name, and follow that from day to day |

The choice was the viewer's name and the viewing's mark: the 24 bits of its number that every hello's counter already carries. Nothing new is sent. A player without a mark gets the same number from its first report, as before.

The first form of this leaked: with 24 bits in place of 64, whoever holds the metrics credential could test a name in 16 million hashes. A reading of the change caught that before it was released. The hash now begins with the pass secret of the cluster's first ticket key, which all sites have and monitoring does not. `HeldReportsTest` checks the hash, and no test checks that an edge hands it the secret.
