# What the disk evicts

**Problem.** The disk dropped what was used longest ago, and wrote every tile that it fetched. Nobody had measured either on a catalogue larger than the disk.

## The replay

`./lumen bench evictions --seed 3` plays ten days at one site, and counts the last seven. The demand is a model, not a record of real viewers:

- There are 300 two-hour shows (39 TB), chosen by Zipf's law with exponent 0.9. Each noon one from the tail becomes the favorite.
- The site has 2,000 viewers at 21:00 and 200 at 09:00. Seven in ten start at the start, and they stay 40 minutes on average.
- A viewer takes 20 tiles at four levels, mostly near the stage.
- On the eighth afternoon a crawler plays every show all round the horizon.

Only sharp tiles are replayed, and only every ninth stretch, on a ninth of the disk. The edge's rows use its own `EvictionOrder`. W-TinyLFU is Caffeine's.

The share of the viewers' bytes that was fetched:

| Policy | 0.5 TB | 2 TB | 6 TB | 2 TB, the hour after the scan | 6 TB, that hour |
|---|---|---|---|---|---|
| LRU | 51.7% | 25.1% | 5.5% | 30.2% | 10.1% |
| S3-FIFO | 51.5% | 26.3% | 5.6% | 27.8% | 8.9% |
| W-TinyLFU | 51.5% | 25.2% | 5.7% | 28.8% | 8.9% |
| **Viewings for each byte** | 49.3% | 24.2% | 5.2% | 24.8% | 7.0% |
| but writing all | 49.3% | 24.2% | 5.2% | 24.8% | 7.0% |
| but blind to size | 56.6% | 30.9% | 7.6% | 30.7% | 8.2% |
| but with a half-life of 6 h, not 24 | 48.2% | 23.9% | 5.2% | 24.8% | 7.2% |
| but with one of 96 h | 51.6% | 24.8% | 5.2% | 25.3% | 7.1% |
| but counting at least 1 viewer's bytes, not 2 | 48.3% | 23.3% | 5.0% | 24.5% | 7.0% |
| but at least 4 viewers' | 52.5% | 27.5% | 6.3% | 27.1% | 7.5% |
| W-TinyLFU of single tiles | 42.5% | 17.9% | 2.9% | 20.7% | 3.0% |

Terabytes written in a day:

| Policy | 0.5 TB | 2 TB | 6 TB |
|---|---|---|---|
| LRU | 21.1 | 10.6 | 2.6 |
| S3-FIFO | 21.0 | 11.0 | 2.6 |
| W-TinyLFU | 21.0 | 10.6 | 2.7 |
| **Viewings for each byte** | 3.1 | 4.0 | 2.1 |
| but writing all | 20.1 | 10.2 | 2.4 |
| but blind to size | 0.1 | 0.3 | 0.8 |
| but with a half-life of 6 h | 3.3 | 4.8 | 2.4 |
| but at least 1 viewer's bytes | 7.4 | 7.4 | 2.3 |
| but at least 4 viewers' | 0.9 | 1.3 | 1.3 |
| W-TinyLFU of single tiles | 17.5 | 7.7 | 1.4 |

The constants were chosen on seeds 1 and 2. With `--seed 4 --shows 1000 --skew 1.1 --tb 2`, the edge fetches 25.4% and writes 2.3 TB a day. The three others fetch 27.3 to 27.5% and write 13.5 to 13.7.

## What was learned

- **The first guess was wrong.** Counting viewings with a half-life, and nothing else, fetched a quarter more than LRU at 2 TB. An extent that has many viewers collects tiles that few of them look at, while one with two viewers holds little but the stage. Dividing by the size is worth 6.7 points by itself.
- **The known policies hardly differ**, except after the scan. An extent grows with each viewer, which none of them expects.
- **Refusing to write matters more than evicting.** Writing all fills a disk of 0.5 TB forty times a day, and SSDs are sold for one to three. Refusing costs no fetches, because those tiles would have been the next to go.
- **Whole extents cost 6 to 7 points** on the smaller disks, against evicting single tiles. That would need an order of 200 million pieces for 10 TB, and compaction. An extent for each level, or for the stage and the rest, might win a part of it, and was not tried.

## Why this one

It fetches least among the policies of extents, writes far less, and its whole state is one number for each extent, which the index saves. A sketch or three queues would have to be saved too.

Its costs: a new show on a full disk is fetched for each viewer until its stretch is as popular as the least popular one held. The ranks of absent extents are not saved. A show that is warmed and never watched stays as long as the most popular would if its viewers left, which is days at a busy site.

Base layers without sharp tiles go by their last use, since whoever plays now must be able to finish. At first all base layers did, and a test showed that a scan then took those of popular stretches.
