# Warming follows the log alone

## The problem

Up to 0.6.1 a warming had three owners. The log held an order for each version, with its options disguised as the ids of edges. The command's poll was a POST, which started an order whether or not the log had it. And each site kept a file of what it had warmed, how many bytes that took, and whether the show still "had its room".

The ranking of shows read all three, and what was on disk, through eight comparisons. By a model's labelling of the titles, 36 of the files in [bugs/](bugs) come from that, and six were open or only warned of. Each fix added a flag to the site's file.

## The decision

- One typed order holds a title's versions. The command asks for a forecast, commits, and then only reads.
- A site's pins are a function of the orders in force, the shows' sizes and the disk's. It keeps no file.
- A show is whole if the extents that the machine owns are full and have their lengths.

## Who gets the room

A plan that may not look at the disk cannot say "a warm show keeps its room".

| Option | Verdict |
|---|---|
| First come, by the log's order | Lost. A site that was down would give its room to the show that is wanted last |
| First come, by when orders begin | Lost. That is [the bug](bugs/later-order-takes-tonights-room.md): the weekend's show begins first, and tonight's never fits |
| The earliest `--by` first | **Chosen.** Tonight's show pushes the weekend's out, which returns when that order lapses |

The last could push out a warm show without `--replace`. So the command refuses such an order, by the sites' forecasts. A site that is silent at that moment goes by `--by` alone, and its list then says which show has no room.

An order to replace stores the 32 most watched of the ordered shows. We first took those from the popularity in the log. A test from outside then replaced the show that a viewer had just finished, since sites report only every three minutes, and lose what is unreported at a restart. So the command now asks the sites for their disks' own rankings, and adds those up.

We also meant to keep one such ranking for the whole log. But then each new replacement would rank again the shows that an earlier one had pushed out, and fetch one back at the cost of a third. So the plan takes the orders to replace one after another, and each chooses only among the shows that are kept until then.

## What "whole" is

| Option | Verdict |
|---|---|
| The show's bytes against those at its warming | What 0.6.1 did. It counted in blocks of 4 KiB, and counted a sibling's extents too |
| Each file's length against the disk's saved index | Lost on paper. The index is saved every 30 s, and the files that a power cut tears are those written since |
| Each extent's table against its length | Lost. It reads 92 KB of each, and the last tile's length is in another file |
| The length in the extent's own header | **Chosen.** It takes the place of the magic word, so nothing moves and old files are read as they are. It costs one more write of 8 bytes for each append |

A file that is too short is emptied at its next write, since its rows would otherwise point into the new bytes. That costs up to 32 s of a show. A file of 0.6.1 has no length, so the upgrade has each ordered show read and checked once, which writes it.

## What it gains

With 220 orders, a site warmed each show once and then fetched nothing in 20 s. In 0.6.1 it [never rested](bugs/many-warm-orders-never-rest.md). The first commit took 268 lines from the product, and the sites' rankings put some back, where we had hoped for 600: the edge's documented routes stay, and old orders must replay.

## What it costs

- `warm` needs the control log.
- A tool that knows an extent by the word `LDX1` must stop asking for it. A note behind the table would have kept the word, but lies in another page than the bits that it vouches for, and old files have no room for it.
- The victim of `--replace` is chosen once for all the sites of an order, when it is given.
- A show is kept for 12 hours from when it was wanted, and not from when it arrived.
- Only an order that comes while a site runs has every tile read. One that the site finds at its start is only refilled.

## The campaign's plan `upkeep`

It had judged that `warm` ends within 17 s, by crashing the site then. Once the command [sat out a restart](bugs/warm-gives-up-on-restart.md), nothing judged that. The plan now gives the command 17 s, and a longer one fails the run.
