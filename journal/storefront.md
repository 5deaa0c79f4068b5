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

## A wrong guess

The dashboard's test expected the tile at the middle of everybody's gaze to be the brightest. A share is of the screen, whose rim is stretched, so for a crowd that all look the same way the middle tile had under 60% of the largest share.
