# Roll-outs

**Problem.** An upgrade of ten nodes took an operator 31 steps, since no command did it. `restart` went one node at a time, at 5 to 8 s each, which is 32 minutes for 240 sites before any drain.

## Which edges may go together

| Rule | Waves for a ring of 240, each with four neighbors | What a neighbor takes |
|---|---|---|
| One at a time | 240 | Its part of one site |
| No two neighbors | 3 | Its parts of two sites, with a third of the fleet down |
| **No two neighbors, none with one in common, and a fifth at most** | 5 | Its part of one site |

The first two rows are arithmetic. The last rule leaves every edge what it has in a restart of one node at a time, for two more waves, so the weaker one was not tried. A site that is everybody's neighbor makes the roll-out serial; `--dry-run` shows that.

One edge goes first, alone. Registrars and stores prove a release before it, but not its edge's code, and a first wave of 48 that all fail to start would be a lost region of our own making.

## Who starts the new program

The first plan had each node asked to end, and its supervisor start the new release from a link that the operator had moved. That cannot work from 0.6.1: its launcher resolves links, and its `up` starts children from its own jar. So `--with` takes the operator's command, which also suits containers. The version is read from the node afterwards, and never taken on the command's word.

## Running it again

An upgrade needs no record, since a node's version says whether it is done. A restart has nothing like that. A file of progress would be one more state to go stale, so `--since` goes by the nodes' uptimes, and the failure prints it.

A large fleet always has a node down, hence `--skip`. That opens a trap: with one registrar skipped, the next wave would take its group's majority. So each wave first waits until its stand-ins are ready.

## Credentials

The file of digests already took several lines, so `--keep-old` only appends one. It is not the default, because the same command answers a leak. `status` compares each node's certificate and credentials with the keys folder. **A mistake:** it first did so on any machine, and failed on a monitoring machine, which has no such list. Only the operator's folder counts now.

## Measured

`scenarios/faults/roll-out.yaml` restarts 240 sites and eight other nodes in 14 waves, under 2,400 simulated viewers, who fill two thirds of the fleet and all of its largest sites. None of 1,027,142 deadlines was missed. The 30 s of a wave are the scenario's own: 15 s of drain and 15 s to start. Ten minutes would allow 42 s. Edges that take longer to rehearse would miss that; full-size edges were not timed.

`lab/benchmarks/fleet-upgrade` took twelve small sites and eight other nodes from 0.6.1 to 0.7.0 under 240 viewers, with the gate, in 15 waves.

| Cores | Took, s | Stalled, s |
|---|---|---|
| 22, at a load of 90 | 127 | 490, all in the run's first 20 s, from late starts of viewers who joined cold nodes within 2 s |
| 10, idle, with joins over 10 s | 108 | 0 |
