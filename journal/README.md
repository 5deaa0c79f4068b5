# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Figures
here are of their day; the [manual](../README.md#manual) has the current ones. [bugs/](bugs) has one file for each bug: who found it, its cause,
the fix, what was tried in vain, and its test.

| Entry | Decision |
|---|---|
| [First version](first-version.md) | What `v0.1.0` had to meet, and the runs that led to it |
| [Auction](auction.md) | One price for the link, with credit in place of money |
| [The auction on real films](hard-pictures.md) | Lots are due 30 ms early, and credit that allowed for hard tiles helped cheaters; little else is left to win |
| [A film's worst seconds](first-fill.md) | Filling the store first gains up to 0.2 dB, and is not in the product; every constant is at a flat top |
| [Viewers' own links](own-links.md) | Bid beside the view when a correction would be slow, and share the link between two segments at one price |
| [Grant length](grant-length.md) | A grant lasts a tick, not a round |
| [Prediction](prediction.md) | Bid for the likeliest view and again when surprised, not the true odds |
| [Natural heads](natural-heads.md) | Follow a turn along a bell, defer by the round trip, and let lively heads spend a tenth more |
| [Crowd maps](crowd-maps.md) | Describe the crowd's turns, not only where it looked |
| [Rivals](rivals.md) | Each rival is tuned for the headline measure, with every variant listed |
| [Transport](transport.md) | One WebSocket, not an HTTP request for each tile |
| [Tickets](tickets.md) | Passes in place of renewal, the selling origin's clock, and serials for revocations |
| [Causes of blur](blur-causes.md) | The site notes what limits each viewer; the player's word on its link is no use |
| [One alert a fault](one-alert-a-fault.md) | Silence only what follows from another node's silence |
| [The storefront](storefront.md) | Origins gather refunds and reports, and keep no copy |
| [Object storage](object-store.md) | Origins serve from a bucket, and an ordinary cache fans a showing out |
| [Sale by commit](sale-by-commit.md) | Only a commit puts a show on sale, and a request travels in the show's own folder |
| [Warming from the log](warming-from-the-log.md) | Pins follow from the orders alone, and a show is whole by its extents' own lengths |
| [Real paths](real-paths.md) | BBR, restarted when it settles too low; writes planned by each path's pace; TCP modelled packet by packet |
| [Far network](far-network.md) | TCP's batches through the runner, not a veth with steered interrupts |
| [Far herding](far-herding.md) | Answers pass media, queues follow what a path has carried, and the tick and writers go before handshakes |
| [One site's figures](full-site-figures.md) | Every run and goal of versions 0.3.0 and 0.4.0 |
| [Write path](write-path.md) | BBR only after a loss; bursts encrypted and sent in place; one gate for late writers |
| [Tile proofs](tile-proofs.md) | A hash-tree proof with each tile, not whole indexes |
| [Failover](failover.md) | Keep the old connection while dialing; only a bid claims the seat |
| [Standby connection](standby-connection.md) | Ask a neighbor whether a silent site is dead, and move only to one that delivers |
| [Hedging](hedging.md) | Get the base layer by deadline from any site, apart from where to bid |
| [Late starts](late-starts.md) | Race TCP connects, and hedge no sooner than a rush can bear |
| [Fault runs](fault-runs.md) | A budget of dials, after a reconnect storm on real processes |
| [Short of CPU](short-of-cpu.md) | A site sells what it can write, and a late player does not blame its site |
| [Viewers' claims](viewers-claims.md) | Check a stated need against the neighbors' reports, and make an unconfirmed one cheap |
| [Admission by CPU](admission-by-cpu.md) | A site that is behind leaves new connections in the kernel's queue, or closes them before TLS |
| [The redirect storm](redirect-storm.md) | Close callers only for a neighbor with CPU to spare, and hang up on spare dials when a site says that it is short |
| [One report](one-report.md) | One report between neighbors, and one detector that discounts its own lateness |
| [Simulated CPU](simulated-cpu.md) | Charge for handshakes, messages, bytes and the compiler, so that the simulator can collapse |
| [Slow start](slow-start.md) | On the slowest link, what is left is the transport's |
| [Seats](seats.md) | Leases from a majority of diskless registrars, with no leader |
| [Steering](steering.md) | Price a link by what each viewer can use, and let the receiving site decide |
| [Steering by results](steering-by-results.md) | One margin in place of stays and benches, surcharges for bad results, and hosts two hops away |
| [Peer links](peer-links.md) | Drop a stuck connection and dial again, without waiting for TCP |
| [Trace store engine](trace-store-engine.md) | RocksDB with our own replication, not a replicated store |
| [Trace replication](trace-replication.md) | A stream for each start of a store, for forwarding and repair alike |
| [Final delete](final-delete.md) | A store votes only when caught up or proved intact; groups are noted in the stores; a purge rewrites the files |
| [Show delete](show-delete.md) | Generations that the site names; fingerprints in place of streams on a full disk; a file of room for the purge |
| [Backup and expiry](backup-and-expiry.md) | A log of deletes beside the keys; a restore never erases a show; two clocks must agree on expiry |
| [Erasures in the log](erasures-in-the-log.md) | Only the control log decides a delete of traces; backups name eras; a group is sealed before it leaves |
| [Trace schedules](trace-schedules.md) | Which missing fixes the random schedules of the stores notice |
| [Groups without the first](independent-groups.md) | The log vouches for the list of groups, so a seat needs only its own |
| [Roll-outs](roll-outs.md) | Waves in which no two edges share a neighbor, and the operator's own command to start a node |
| [Operating by the manual](operator-by-the-manual.md) | What a tester with only the manual could do, what failed, and what was not run |
| [The operator's tools](operators-tools.md) | A file for each credential, a last good copy of the cluster file, and a drain that outlasts a crash |
| [Unpublishing](unpublish.md) | Order it by nodes and storage first and clocks last; one request for each read or delete in a bucket |
| [HTTP between nodes](node-http.md) | Keep the small server on Netty, which shares its port with peer messages |
| [Edge cache](edge-cache.md) | Cache single tiles, off the heap, and fetch whole packs only for a crowd |
| [Cache machine](cache-machine.md) | Size fetches by the round trip, treat the disk as one more source, and sell no level that cannot come in time |
| [Network rate](network-rate.md) | When most paths queue or lose packets, what TCP delivers takes the place of the stated link |
| [One capacity](one-capacity.md) | One figure for what a site can send, steered by the writers' queue |
| [Quiet tick](quiet-tick.md) | A tick visits only viewers with news or a deadline, and bids are appraised before it |
| [Warm edge](warm-edge.md) | Rehearse beside standbys, and take guests only when warm |
| [Edge JVM](edge-jvm.md) | The edge's threads, collector and warm-up |
| [Cold start and sources](cold-start-and-sources.md) | Spread a cold fetch over idle connections, fill the base layer in the background, and tell a slow source from a queue by pings |
| [A narrow bucket](narrow-bucket.md) | Wait for a source that is only slow, and ask only for the levels that come in time |
| [A site's cost](site-cost.md) | Guess less for quick sources, give tiles what indexes leave, and let the heap follow the audience |
| [Cheap joins](cheap-joins.md) | Rehearse joins and inline less; no native ticket check, and no ahead-of-time cache |
| [Node start-up](node-start-up.md) | The quick compiler alone for a small edge, and no AOT cache |
| [Hosts](hosts.md) | Follow each file by itself, fit the cache to the memory, and wait for the clock |
| [Waits](waits.md) | Time every command at two sizes; the default collector, and `compare` fitted to the heap |
| [Checker](checker.md) | A record in blocks, judged one viewer at a time, with no shared clock |
| [Conformance](conformance.md) | A second client and checker, written from the manual alone |
| [Fuzzing](fuzzing.md) | Plain targets, run under Jazzer and as a quick seeded test |
| [Odd viewers](odd-viewers.md) | What well-formed nonsense from one viewer can do to a site |
| [Simulator](simulator.md) | One viewer for real and virtual runs, and lanes that run in parallel |
| [Random fault schedules](random-fault-schedules.md) | Tame and wild schedules: what they found, and what they can miss |
| [Run networks](run-networks.md) | Unnamed namespaces, so that the kernel does all cleaning up |
| [Crowd](crowd.md) | Keep the crowd's own delays out of its measurements |
| [A cheaper crowd](cheaper-crowd.md) | Drive the stock TLS engine through two buffers, and replay bids that are judged afterwards |
| [Noisy hosts](noisy-hosts.md) | A paused edge loses only sharp tiles, about as many as its idle link; a starved crowd makes the stalls |
| [Fleet at real size](fleet-at-real-size.md) | One command on each machine, with each crowd beside its site; and what 120 sites broke |
| [Layout](layout.md) | Four folders, a server jar without the lab, the node in nine layers, and the size of 0.7.0 |
| [An origin's cost for a tile](origin-bundles.md) | A bundle is one task until it is slow, one request to a bucket covers a pack's rows, and packs that many sites want are kept |
| [Fleet](fleet.md) | Slowed clocks on one machine, and five runs on separate ones |
| [Viewers' experience](viewers-experience.md) | The player scores its own view, every report is whole, and sites learn of deletes from the trace stores |
| [Dashboard](dashboard.md) | The server asks the nodes, and the link holds a derived key |
| [Real video](real-video.md) | The format follows the title, sound rides in the base layer, and one decoder feeds an encoder for each row |
| [Android player](android-player.md) | Java 17 at API level 26, OkHttp behind a small transport, and media ahead of the screen |
| [Browser viewer](browser-viewer.md) | How a browser gets into a cluster, and fails over although Chromium holds sockets back |
| [Browser page](browser-page.md) | Keep the pass and the place in local storage, and speak only when the picture stands still |
| [Fair bench](fair-bench.md) | Mix predictors and allocators, repeat over seeds, and play fewer links |
| [Making `compare` faster](compare-speed.md) | Small auctions, a pruned planner and huge pages, with the same results |
| [Embedding](embedding.md) | One script with its workers inside, in a shadow root, and our page as one more host |
| [Cameras](cameras.md) | Switch by dialing again, and play the old camera from its buffer meanwhile |
| [Browser video](browser-video.md) | Decode in a worker, never mix two instants, and port the predictor whole |
| [One player](one-player.md) | Compile the Java player for the browser, and hash in Java |
| [True records](true-records.md) | Score what was drawn, answer a goodbye with a report, and blame no site for a device |
| [Control log](control-log.md) | MicroRaft in the first registrars, and how a member with an old or empty disk is kept from voting |
| [The log's start](log-start.md) | Two sure members, or every node, or the operator's word; a skipped node hands its denials back |
| [Ids of revocations](revocation-ids.md) | A ticket names the revocations that it follows, and a key is retired by a commit |
| [How long a revoked viewer is served](revoke-time.md) | The time is the command's own start; a connection is judged again once it is watched |
| [Revocations in the log](revocations-in-the-log.md) | A sale waits for a read; the numbering for the upgrade; dropping revocations under wrong clocks |
| [Catalogue in the log](catalogue-in-the-log.md) | A copy is known by its date, and a new prefix fences a paused deleter |
| [Checking the log from outside](control-history-check.md) | Histories of real processes under faults, and what they found |
| [The outside check of 0.7.0](outside-check-0.7.md) | What was promised, recorded and found, and on which commit |
| [Narrow origins](narrow-origins.md) | Classes of fetches, a window that follows the delay, and a price for missing tiles |
| [Refuges](refuges.md) | Sites in other regions, their ranking, and the player's order |
| [Grey site](grey-site.md) | A site counts the ticks that it skips |
| [Waiting line](waiting-line.md) | A free place goes to whoever has waited longest |
| [Three decoders](three-decoders.md) | Tiles take turns in one H.264 stream, rather than in a pool |
| [Slow decoders](slow-decoders.md) | Decode for the coming view. No limit on tiles for a device that can play a view; the middle first for one that cannot |
| [Browsers against the master](browsers-against-the-master.md) | The reported quality is that of the decoded pixels, within 0.3 dB |
| [B frames in turns](b-frames-in-turns.md) | A turn is a group of four frames; x264's settings for tiles, and a hardware decoder |
| [AV1](av1.md) | AV1's and x264's settings, and the plan for a title in both codecs |
| [Untiled rival](untiled-rival.md) | Judge real films against one well-tuned plain stream, by the share of its link that matches it |
| [Film ladder](film-ladder.md) | Three levels around what a full site buys, by the cost of the dearest view; one tile size; sound at 160 kb/s |
| [Half the link](half-the-link.md) | A smaller base layer and higher levels reach 0.55 of the link; the rest lies in still films' key frames and in the worst seconds |
| [Link ledger](link-ledger.md) | Where a share of the link goes; anchors save 2% on the median film and are not built; what to try next |
| [Two eyes and ambisonics](two-eyes-and-ambisonics.md) | Both eyes in one picture, a black half that is never sold, and a second stereo stream |
| [Encoding in parts](encoding-in-parts.md) | Seek to a frame whose place no earlier one can change, and check the seams |
| [The origin's queue](origin-queue.md) | A queue and a price in the process, players that wait, and a measured first window |
| [Owners](owners.md) | How sites feed each other, and which fetches should not |
| [Kept tiles](kept-tiles.md) | Two sites in different regions keep each extent of sharp tiles behind narrow origins |
| [Placement](placement.md) | Orders in the control log, showings and popularity |
| [Large catalogues](large-catalogues.md) | Playing 13 TB of shows from a pool of segments |
| [Disk extents](disk-extents.md) | The disk's format, and what reading it costs beside fio |
| [Disk eviction](disk-eviction.md) | Viewings for each byte, against LRU, S3-FIFO and W-TinyLFU |
| [From disk to socket](disk-to-socket.md) | Sell what is on disk as present; the roofline, and the cost of a byte |
| [The CPU governor](cpu-governor.md) | One controller for overload, and the far full site won back |
| [Shards](shards.md) | A site on many cores, each shard on its sockets' thread |
| [The machines of a site](machines-of-a-site.md) | Leased slices of one link, floors, and what spin found |
| [Fixed shares](fixed-shares.md) | Equal parts from the log replace the keeper, for 0.04 dB |
| [Admission by thresholds](admission-by-thresholds.md) | Three thresholds for each share, and why needs are still checked |
| [Overload loops](overload-loops.md) | A site that is behind sends no second copies |
| [Single sales](single-sales.md) | Sales share their reads of the log, and a lone ticket is signed in place |
| [Kept maps](kept-maps.md) | A store keeps crowd maps on disk, and drops a show's with any viewer in them |
| [The ticket rush](ticket-rush.md) | Native RSA, and ES256 |
| [The front door](front-door.md) | Gossip, the weights of a choice, and the page's files |
| [Showings](showings.md) | A showing's clock, and how players keep to it |
| [Narrow origins on sockets](narrow-origins-on-sockets.md) | Why real TCP stalled where the simulator did not, and the backlog of base layers |
| [A cold site's sales](cold-sales.md) | Late fetches lower a slow share of the link, and empty no tick |
| [The cold path](cold-path.md) | Hash where the bytes arrive, and tell a lack of CPU from a slow source |
| [From origins](from-origins.md) | Order tiles at the link's rate, bundle fetches, and G1 in place of Shenandoah |
| [The first flight](first-flight.md) | What shortens a start amid dropouts |
| [The fleet's map](fleet-map.md) | Whether the file or the log wins, and two steps for machines that share a link |
| [One owner of the map](one-owner-of-the-map.md) | The file only founds a cluster, and what must stay in it |
| [A gate for formats](format-gate.md) | One entry after which no older program is served, and a freeze until then |
| [Causes of stalls](stall-causes.md) | Charge the time in which a viewer is short to a cause |
| [A fleet's dashboard](dashboard-of-a-fleet.md) | Poll 1,200 sites within a budget |
| [Proportional purge](proportional-purge.md) | A slot for each viewing, so that a viewer and a day are each one range |
| [What grows with the fleet](fleet-audit.md) | Claims take turns at the relay, and only a few sites report at once |
| [The peak](peak.md) | A bucket of 100 long shows, why a slowed fleet lost 10 dB, and what stolen CPU cost it on separate machines |
| [An edge's pauses](edge-pauses.md) | Three options for G1, what limits a large site, and a full site in three versions |
| [An edge's heap](edge-heap.md) | A heap sized from what is alive, and why G1 stays |
| [Short tick](short-tick.md) | Large sites clear twice as often, in shorter bursts |
| [Late writers](late-writers.md) | A shard whose thread is late gets less of the tick; no priority mends a join; the lab's shaper limits the largest runs |
| [Large machines](large-machines.md) | Where an edge's cores go, and why 32 of them do not yet carry 58 Gbps |
| [Soaks](soak.md) | Quality and memory over two hours of one region, and over one with a film and faults |
| [Versions side by side](versions.md) | The headline figures of 0.1.0, 0.5.0 and 0.6.0, what cold caches cost, and figures that were not retaken |
| [Release 0.7.0 beside earlier ones](figures-0.7.md) | Every run of 0.1.0, 0.6.1 and 0.7.0 in turn, and the goals for speed that were missed |
| [Where a cold site's time goes](site-time.md) | The cache's thread goes before the writers while fetches wait for CPU, and what keeps four cores from filling the link |
| [Where the peak's time goes](where-the-time-goes.md) | The main job at full size on 127 machines: each phase's tail, and what the machines did meanwhile |
| [The next target](next-target.md) | Origins limited it first, once a region was lost; with kept tiles, the failover's own second does |
| [A base layer with GOPs](base-gops.md) | The old quality for two thirds of the bytes, and then a lower one; a GOP is bounded by what a join must wait for |
| [A cushion of base layer](base-cushion.md) | What is due grows slowly to 9 s; filling it at the start cost too much |
| [One way to measure](one-way-to-measure.md) | Changes are judged by their rate of failures beside a baseline, on an edge that is wired as the real one is |
| [The mirror of base layers](base-mirror.md) | Every site holds every base layer that fits, and the rules for cold sites stay where they earn it |
| [Test lanes](test-lanes.md) | Each job has cores and a network of its own |
| [Replaced tests](replaced-tests.md) | Which tests were replaced since 0.5.0, what a second reading found, and what is still weaker |
| [Release checks of 0.7.0](release-checks-0.7.md) | Every outside case, and the upgrade of a playing cluster of 0.6.1 |
| [Runs of earlier versions](runs-of-earlier-versions.md) | What the manual of 0.5.0 recounted |
| [A steady clock](steady-clock.md) | Three registrars' wall clocks set an origin's time, which then runs on the monotonic clock |
| [Saving every trace](every-trace-saved.md) | An edge takes its whole audience's last chunks in half a second, and a player gives other sites a turn |
| [A ticket's terms](ticket-terms.md) | Cameras, a range, an end and countries are claims, which a pass holds whole |
| [Notes and corrections](show-notes.md) | The log names a show's notes and its folder holds them; a correction links pictures and encodes only the sound that changes |
| [The plain rendition](plain-rendition.md) | Each segment's request is judged, and redirected to a path that a CDN shares |
| [Named erasures](named-erasures.md) | A show's delete closes generations with random names and then erases them, and only the log erases |
| [Positions and fences](positions-and-fences.md) | An index counts only with its epoch, and registrars fence a machine that the log has gone on without |
| [Versions of a title](versions-of-a-title.md) | A version is computed, a correction carries its recipe and its premise, and notes belong to the film |
| [Digests for every file](digests-for-every-file.md) | A rendition's digests lie in its ladder, and each segment is encoded on one thread |
| [Played parts](played-parts.md) | Each report repeats all that was played, and a start that the first site fixed |
| [Files as they are saved](files-as-saved.md) | Captions, set lists, tables and keys are read by their own formats |
| [The log's size](log-size.md) | A snapshot is written beside the log's thread, into the file that becomes the log |
| [One ledger of places](one-ledger-of-places.md) | Every way in passes one test of bytes, and siblings name whose places they hold |
| [Judging by progress](judging-by-progress.md) | Bursts decide a start, and the last second's pace decides afterwards |
| [The pages](pages.md) | Viewings are numbered by the mark that every hello carries, so the dashboard waits for no report |
| [Testers of 0.8](testers-of-0.8.md) | What each wave of independent testers found, and the leads that are left |
