# Running the tests in lanes

**Problem.** `.ci/run` took 35 minutes on 32 cores. Maven ran every unit test before the first integration test, those ran three at a time, and then 36 methods ran one by one. It failed two of four runs on a count of viewers.

**Decision.** Maven only builds. `lab/suite` asks JUnit for every test, and starts JUnit's console launcher for each class, or part of one, on cores and in a network of its own. On a fresh clone `.ci/run` then took 7 min 37 s on 32 otherwise idle cores, for 3,691 tests and linters. That is one run. The test runner's own mistake failed two of them (see below).

All other figures are single runs on a shared machine, some beside other work on the same cores, so they show only large differences.

## Options

| Option | Figures | Outcome |
|---|---|---|
| More Failsafe forks | Not run. A fork gets a whole class, and on two cores `RunIT` took over 600 s and `TraceStoresIT` 495 s | Rejected. Forks also share all cores, which [failed tests before](bugs/deadline-tests-ran-side-by-side.md) |
| A lane for each class | On two cores each, 246 unit classes took 1,680 s and 35 integration classes over 3,660 s | Too slow for the same two classes |
| Split classes by method, from recorded times | The longest job of that run took 183 s, and was a class whose new methods had no times yet | Chosen. No file had to be split by hand |
| Test on the linter's classes, to compile only once | On six cores the linting compile takes 87 s, and the plain build with its jars 25 s | Rejected. The linter is a job beside the tests |
| One pool of cores for tests that judge no deadline | Not run. The whole run used 104 minutes of CPU of the 244 that it held | Left. It could save minutes, but a test would again depend on its neighbors |

## Most of a test's CPU went into starting JVMs

Three trace stores on two cores, until 3 s after they listened:

| Options | CPU of each | Until they listened |
|---|---|---|
| None | 6.1 s | 7.9 s |
| `-XX:TieredStopAtLevel=1` | 3.2 s | 4.1 s |
| A class-data archive | 3.7 s | 5.1 s |
| Both | 2.1 s | 2.7 s |

The integration tests now use the quick compiler alone, but for those of the release. The archive would need a training run for each class path, so it is left as the next gain.

A large site also rehearses for up to a minute after it is ready. On two cores, `lumen ticket` took 27 s beside two such sites, for 3 s of CPU. `LiveCluster` now makes small sites. With both changes `AccessIT` went from 77 to 39 s, `MonitoringIT` from 105 to 52 s and `OperatorTasksIT` from 126 to 60 s. They were not measured apart.

## Counts

Real runs no longer assert how many viewers steering had put on a site. `CrashedSite` reads from the record who was there, and the test demands that just so many failed over. `CrashCountsTest` asserts the exact numbers for the same scenarios in the simulator. The faults of `lumen run` still come at fixed seconds, since a scenario cannot wait for a state.

## What went wrong

- With loopback alone, Chromium says that it is offline, and Netty warns that it has no hardware address. Three tests failed. A lane now has a veth pair, since this kernel has no dummy links.
- Surefire leaves nested classes out, and JUnit's discovery does not. So the first whole run started `KnownBugTest`'s specimens. They now have a tag.
- A class's set-up was not counted at first. `BrowserVideoIT` spends over a minute on it, and so started too late.

## The same conversations for both players

`BrowserConversationsIT` records what scripted sites say to the Java player, and replays the bytes to the browser's, both in virtual time. A recording is made in each run, so no file of them goes stale.

At first 20 of 54 stories differed, most by one tick. The causes were in the comparison: the browser hashes media on other threads, the players tick after different messages, and either may hold a bid back for 20 ms after the last. The replay now waits for the hashes, ticks both after every message, and compares the playing site and not the first bid. So it cannot see a difference in which messages cause a tick. With the browser's limit of silence changed from 1.75 beats to 2, nine of the 78 stories fail. 300 random stories showed no difference. It leaves out bids, sharp tiles, seeks, rival players, refuges and the line of waiting viewers.

**The first run as an ordinary user on two cores** was stopped after 25 of 318 jobs, the longest ones, in about 45 minutes. One test failed: in `RunIT.aFullSiteSteersViewersToItsNeighbor...`, two steered viewers left their host before it could grant. Its crash comes at a fixed second, so a late move may have met it; that was not traced.

**Whole runs on fresh clones.**

| Commit | Cores | Minutes | Result |
|---|---|---|---|
| e5857c56 | 32 | 7.6 | The runner started `KnownBugTest`'s specimens |
| 0dba640b | 23 | 9.7 | `DashboardIT` found [a chart that the page hid](bugs/dashboard-misleads.md) |
| df034a64 | 32 | 6.5 | All 3,804 passed |

## Logic on idle time

**Problem.** By release 0.6.1 the suite took 14 to 16 minutes on 32 cores. It reserved 26,600 core-seconds and used under half. Tests in virtual time held 3,600 of its 9,200 listed seconds, each on two cores that it did not need to itself.

| Option | Why, or why not |
|---|---|
| One pool for everything that judges no deadline | A test on real sockets would again depend on its neighbors, and would see 32 cores in place of two |
| Two jobs to each pair of cores | A cluster needs both cores while it starts, which is when most waits run out |
| Logic at idle priority on the wiring's cores | Built in 7efbb966, and taken out. See below |
| **One core and the quick compiler for brief logic** | Chosen. Every job keeps cores of its own |

**Wrong guess.** The kernel takes a core from an idle-priority job at once, so the wiring should have met the conditions that it had. But in the one whole run, with every core busy, `BothCodecsIT` took 197 s for its usual 122 and `ObjectStoreIT` 163 for 103, and two publishes passed their 180 s. The virtual cores probably share physical ones, so the unused half is not free. And the longest logic starved: `TrialsTest` was still running after 580 s, where it takes 130. Other work at idle priority ran beside it, so the run does not show what an empty machine would do. In the next run, with cores for every job, `BothCodecsIT` still took 174 s, so the idle jobs may not have been what slowed the wiring. A suite whose time-outs depend on that is not steady.

## The class-data archive

User and system CPU, with the quick compiler, two runs each on busy cores:

| Archive | To make | `lumen init` | A trace store's first 5 s |
|---|---|---|---|
| None | | 1.41, 1.54 s | 3.06, 2.73 s |
| Every class of the jars and of `java.base` | 18 s, 174 MB | 1.29, 1.20 s | Not run |
| **Of a training run, on top of the JDK's own** | 13 s, 64 MB | 1.13, 1.10 s | 2.08, 2.33 s |

The second kind also fails softly: a JVM that finds no archive, or has another class path, uses the JDK's. So no job waits for it. Processes that are started with a test's own class path do not gain.
