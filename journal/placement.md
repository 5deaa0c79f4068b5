# Shows are placed ahead of demand

**Problem.** `warm` took a copy from the origins for each site, stopped with its command, and left a new or wiped site empty.

## The design

- **The control log holds orders and popularity** (`PlacementState`). Each site works out its own share from its copy (`SitePlacement`), so nothing coordinates a warming. Sites report what was watched every three minutes, and the counts halve in two days.
- **The command still asks each site too.** So it can give each site's error, and works with no log and with sites of version 0.5.0.
- **One pass for each order** (`ShowPlacement`). Fetching again whatever was evicted would let two orders push each other out for ever.
- **Each site takes its own segments first,** in blocks of 128. If all went in one order, a few owners would do all the sending at any moment. The plain order was not measured.
- **Warming waits for a busy owner** and does not go round it, since it is large and has no deadline. A region whose links are all full therefore warms at 3% of them.

## Figures

`FeedingSitesTest` prints these. They are single simulated runs.

| Case | Result |
|---|---|
| One site, a show of 60 s, origins of 400 Mbps in all | 25 s |
| Twelve sites | 28 s |
| Their copies | 1.12 |
| Loss of `mean_db` while warming, on links that viewers fill | 0.09 dB |
| The same on links with room | 0.00 dB |

The thresholds for a popular show, 1% of all viewing and thirty viewings, are guesses. No demand was replayed against them.

From a real MinIO, one site was warm after 15.4 s, and twelve after 21.7 s with 1.30 copies. That is one run on two cores of a shared machine, of `lumen bench fan-out --minio --warm --tiers OWNERS --sites 1,12 --regions 3 --seconds 30 --store-rates 2`, in which the bucket still stood as an origin.

[Owners](owners.md#warming-120-sites) has the figures for 120 sites.

On real processes, 60 viewers filled three warm sites of 200 Mbps, at a byte scale of 0.1 and with clocks slowed twice. While all three warmed another show with no limit, `mean_db` fell by 0.05 dB and `worst5_db` by 0.07. That is one run of each.

## A warming that evicted itself

A site's disk held two warmed shows of 11 MB, and had no room for a third. It was restarted, and a third was warmed at once with `--replace`. In two runs of three the command failed with "its disk kept only 0 of the show's 12 segments". The first guess was that the site replayed its older orders, and its log showed that it did not.

A warming's tiles are also offered to the disk as they come, like any viewer's. That write made the extent larger, and so worth less for each byte, without promoting it, and the disk evicted it. The restart mattered only because it refilled the allowance for offered tiles. Any write to an extent that is being warmed now promotes it.
