# How long a revoked viewer is served

**Problem.** The campaign's plan `withdrawals` allows 10 s from the start of `revoke` to the last byte that the viewer gets. On 12 busy cores, four viewers were served for 10.2 to 11.2 s. [Two waits for silent origins](bugs/revoke-waits-for-silent-origin.md) were removed, and two of the four cases stayed unexplained. The manual promises no time. It promises that status 0 means that every running site obeys.

## Where the time goes

| Part | Takes | How we know |
|---|---|---|
| The command, until its commit | 1.8 of its 2.0 s | The times at which it loads its 5,200 classes, with the first compiler only |
| The commit's way to a site, and the confirmations | The other 0.2 s | The same |
| A site's queues | Nothing | The goodbye overtakes bursts that wait for a busy thread. A test that stalled that thread with a burst in its queue got the goodbye first, with no change |

So the time is the JVM's start: loading, interpreting and compiling. The table has whole commands on one core, alternately, against six nodes on other cores.

| | CPU, s | Alone on the core, s | Beside four busy loops, s |
|---|---|---|---|
| Before | 3.5 to 4.5 | 6.3, 4.1, 3.9 | **11.7, 11.3, 11.2** |
| After | 1.7 to 2.0 | 2.9, 2.2, 2.5 | 8.3, 8.9, 8.5 |

The second row includes the launcher's script, and the first does not.

## Options

On five cores, where the compiler's threads take more, three runs each:

| Option | CPU, s | Outcome |
|---|---|---|
| As it was | 4.7 to 5.1 | |
| The first compiler only | 2.6 to 3.2 | Chosen, for `revoke`, `unpublish` and `showing` |
| That, and the serial collector | 2.8 to 3.1 | No gain |
| Those, and a class-data archive that the first run writes | 2.2 to 2.3, and 4.4 for the first run | Not taken. It needs a writable folder, and the first revocation would be the slowest |
| Reading the options of only the command that is named | Not timed alone. All commands' options took about 0.45 s | Chosen. Every product command and node gains |

A command that gets well under a fifth of a core still takes over 10 s. No code can bound that, so the manual says to go by the command's end, and the judge keeps its limit.

## A viewer that was served after the command had ended

Reading the site's part found a real hole. A ticket is checked on a handshake thread, and its connection joins the set of watched ones only after it has moved to a serving thread. A revocation that was confirmed between the two found no connection, and `revoke` exited with 0. The viewer was then welcomed, and served until the next review, 250 ms later or more on a starved edge. An unpublishing and a cancelled showing had the same hole.

A connection now joins the set first, and is then judged once more. So either the confirmation finds it, or it finds the revocation. `AccessTest` has the story.
