# Cheap joins

**Problem.** In `scenarios/faults/cold-join.yaml`, 2,000 viewers join an edge with two cores within 2 s. The
edge missed 1,507 deadlines, and the last viewers waited 5 s. The records put all of the wait between the dial and the
welcome; the first base layer followed a welcome within about 25 ms.

## What a join must cost

On one AMD EPYC core, by `openssl speed`: two X25519 operations of 31 µs, a P-256 signature of 17 µs, and 18 µs to check the
ticket's RSA signature. That is about 100 µs. With the kernel's part, nginx takes 350 to 390 µs for a handshake and one request.

The edge took 630 µs after 40,000 joins, and 3,600 to 5,500 µs for each of its first 2,000. So the gap was not cryptography,
which BoringSSL already did. It was the JIT compiler: a quarter of both cores during the join, while the rest ran in slow code.

## What helped

Two runs of each, 6 s long, on an idle machine of 32 cores. Each row adds to the one above. All have certificate compression off.

| Change | Ready p99, ms | Missed deadlines |
|---|---|---|
| One rehearsal | 3,380; 3,738 | 1,523; 1,329 |
| Rehearsals resume when the site is idle | 1,533; 1,647 | 22; 21 |
| Sharp tiles give way to handshakes (removed again) | 1,693; 1,696 | 67; 6 |
| 100 stand-ins in place of 400, and 40 more at a time who join and leave | 1,348; 1,228 | 0; 0 |
| The compiler inlines less | 543; 405 | 0; 0 |
| **The same, without giving way** | 684; 526 | 0; 0 |

- The rehearsals used to end for good at the first connection. In a run that is the upload of earlier viewers' traces; on a real site, any early viewer.
- They held 2,000 joins in all, and a method is optimised after 5,000 calls.
- Viewers who join and leave first took the rehearsal's whole link and CPU, so its auction sold nothing. They now come in its second half. The table is from before that.
- With less inlining, the optimising compiler took 10.1 core-seconds over eight rehearsals instead of 17.5, and a rehearsed handshake 639 µs instead of 601.
  A full site on 16 cores lost nothing: 2.53 to 2.75 cores against 2.65 to 2.90, in three runs each. Its clearing p99 was 15.5 to 18.7 ms against 14.0 to 19.2.
- Netty deflated the certificate anew in every handshake, and ran each step as a task. With both off and less inlining, a warm join fell from 626 to 433 µs.

The crowd's viewers used to share one cache of TLS sessions. Each now makes a full handshake, as a real one would.

## What did not

Rows with a p99 are changes to the fifth row above.

| Option | Result |
|---|---|
| Giving way: sell no sharp tiles while the handshake threads lag and the audience grows | No gain beyond the spread. The guess was that sharp tiles starved the handshakes; probably most of those bytes are base layer that is due |
| Compile every branch (`PerMethodTrapLimit=0`), since a real crowd undoes about 100 compilations | p99 744; 560. The compiler had a seventh more work |
| Keep compile tasks queued (`TieredCompileTaskTimeout`) | p99 882; 929 |
| Optimise after 2,000 calls, with eight rehearsals | p99 1,016; 825 |
| G1 | p99 1,040; 929 |
| The quick compiler alone, with the old stand-ins | p99 1,788; 2,005. Hashing tiles without its intrinsic took a fifth of the CPU |
| Compilers at nice 6 | Within the spread of later runs. At nice 10 from the start, the code stayed slow |
| The JDK's ahead-of-time cache, trained on the rehearsals (51 MB) | The first rehearsal's handshakes took 1,458 µs instead of 1,951. But it holds classes and profiles, not code: the compiler still took 20.3 core-seconds. It cannot replace the rehearsal |
| Native ticket checks (Amazon Corretto Crypto Provider) | 25 to 27 µs against 39 to 58 warm, and 200 against 420 to 545 for the first 2,000. It takes 0.8 s to load and is one more native library, for 5% of a rehearsed join |
| Accept 128 connections at a time, not Netty's 16. The table above had this | In two pairs of runs on a busy machine, a warm join took 730 and 583 µs against 933 and 619, but a cold one 5,385 and 6,490 against 4,215 and 4,465. Left at 16 |
| Native signing | BoringSSL did it already |
| Session resumption | It already works within a site, and saved 13 to 30% of the handshake threads' time for `openssl s_time`, on a busy machine. TLS 1.3 repeats the key exchange |
| Resumption across sites | Not built. Every site would hold one secret with which it could pass for any other, and clients offer a session only to the host that gave it |
| No post-quantum key exchange | Not tried. ML-KEM was about a tenth of the profile, and protects head traces |

## On slower cores it is not enough

A virtual machine with other work on half of its cores took about 1.1 ms for a handshake, where the idle one took 0.7.

| On that machine | Ready p99, ms | Missed deadlines |
|---|---|---|
| The last row of the first table | 1,788; 2,293 | 3; 276 |
| `3310e25`, which also paces its writes | 2,871; 2,429; 1,710; 2,165 | 681; 547; 0; 144 |
| The same, giving way | 3,543; 2,777; 2,492 | 878; 635; 278 |
| The same, compilers at nice 10 | 2,409 | 262 |

Of the 5 core-seconds in the first 2.5 s, handshakes take 1.4, writes 1.5 and the compilers 1.0. Two things are left to try. A newcomer
could get only its first segment until the rush is over. And the rehearsal could use real origins, crowd maps and tile sizes, since
those are the paths on which compiled code is undone.

## A collapse that was not the join's

The first version of paced writes counted a late thread's lag again at each write. On two cores the beats then ran seconds late, viewers dialed
four or five times each, and 7 of 12 runs missed about 4,000 deadlines. The handshake threads were the busiest, which misled; the records showed that the writing threads slept.
Those runs were on the idle machine, and six of them had the options that were kept. Three collapsed, and three had a p99 of 538, 669 and 919 ms and missed nothing.

## The last runs on a busy machine

In `cold-join`, 2,000 viewers join within 2 s, at an edge that has two cores and an empty cache, and started about 25 s before.
It has no CPU to spare, and **breaks promise 3 if those cores are slow**. Three runs of `3310e25`, on 16 cores of a virtual
machine whose other 16 were busy:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Ready to play, p99, ms | 2,871 | 2,429 | 1,710 |
| Missed deadlines | 681 | 547 | 0 |

On an idle machine, `ca657c5` then missed no deadline in three runs, with a p99 of 1.2 to 1.6 s: slower than the three good runs above, for a reason not found.
