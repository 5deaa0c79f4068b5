# A shop's refunds and reports

**The problem.** A shop's backend could sell over HTTP, and nothing else. To refund it needed the operator's token and a command. To see viewings it had to ask every site and merge their lines. A sale could not carry the shop's own number, and no record said which songs were played.

**The decision.** Origins answer for the cluster, and keep nothing. A refund is a revocation in the control log, viewings stay at the sites, and heat maps are the trace stores' crowd maps. So a delete or an expiry has no further copy to miss.

## Options

| Question | Kept | Not built, and why |
|---|---|---|
| How does a refund find an order's tickets? | The ticket names its order, and a revocation may name an order | A list of sales in the log would add a commit to each sale. The price is that an unknown number is accepted |
| Where are plays counted? | From the records, at each request | Counters at the sites would count a viewer who moves twice, and would be wrong after an edit of the set list. The price is that plays last only as long as records |
| How is a large answer paged? | By a range of the hash of the viewer's name, which the origin narrows until a page fits | By time fails at a premiere, where all viewings overlap. By site would part the lines of one viewing. The price is that each page makes every site read its records again |
| Where does a heat map come from? | The crowd maps, asked through the store's usual queue | A pass over all traces would be exact, and would read 63 GB for a two-hour premiere. Fifteen viewers give nearly all of [a map's gain](crowd-maps.md), and a map has up to 48 |
| May monitoring see heat maps? | Yes | They name nobody, and the dashboard, which runs on that credential, already shows where the present crowd looks |

## Times

Two sites held 100,000 records each, of a two-hour show with 24 songs. All ten nodes shared five cores. Each figure is the range of three requests.

| Request | At first | With other pages' lines skipped unparsed |
|---|---|---|
| One viewer's viewings | 0.3 to 0.6 s | 0.3 to 0.7 s |
| The first page of all viewings | 3.4 to 4.5 s | 1.5 to 2.9 s |
| Plays of each song, in 16 pages | 35 to 41 s | 11 to 14 s |
| A refund | 0.04 to 0.11 s | 0.06 to 0.20 s |
| 900 s of heat maps, with no traces to read | 0.1 to 0.5 s | 0.1 to 0.2 s |

The cost of a count still grows with the square of the records, since each page reads them all. More sites share that work. Heat maps of a store with traces, a catalogue of 1,000 shows and a fleet of 240 sites were not timed.

## A wrong guess

The dashboard's test expected the tile at the middle of everybody's gaze to be the brightest. A share is of the screen, whose rim is stretched, so for a crowd that all look the same way the middle tile had under 60% of the largest share.
