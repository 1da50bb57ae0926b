# Keeping a worker's link full, and sharing it by rank

**Problem.** On separate machines a link's mean use was half of its rate, and half of that seemed to be fetches. Links went by rank only with `--link-mbit`, and fetches never did.

**Result.** Windows that share a link by rank halved the waits of mid-sized queries behind narrow wires. **On separate machines they gained nothing, and are removed.** Processors bound those links, and the supposed fetches were mostly reads of the store.
`--link-mbit` is therefore still the only way to rank a link, and fetches have no rank. What stays is one socket option, which took about 13% off a sort there.

## The rig

`bench/narrow` runs a real network with a namespace for each worker. Its link is capped each way, and carries gates and fetches alike. A process holds back the packets between parties, so TCP sees the 10 ms.
It imitates narrow wires, and not tunnels that take processor time. That difference decided the outcome. The host also took up to 38% of its six cores, and one query's time varied by a factor of two.

## Windows by rank (340979f7, removed in the next commit)

A message of over 16 KiB, of gates or of outputs, waited for a ticket. Tickets went to the most urgent job while the unacknowledged bytes were below a window: the best recent rate, times a round trip and some slack.
The slack was 25 ms for the most urgent job that was sending, and 10 ms for the others. There was a window for the worker's link, and one for each machine that it sent to. `TCP_INFO` gave the counts, and an answer to a fetch had 0.5 MB for 4.

| other designs, on paper | against it |
| --- | --- |
| a measured rate for today's `--link-mbit` | a rate that is too high lets the queue grow without bound, and these rates change within seconds |
| `TCP_NOTSENT_LOWAT` alone | it bounds what waits in a socket, and not what twenty connections have put into the network |
| a target for the delay for each rank | a busy host's pauses are longer than the steps between thirty ranks |
| credits from the receiver | they would wait for a reader thread of low priority, also on one machine |

On the rig, with 7.5 million rows, two workers a party and 250 Mbit/s each. The queries are from `held-out-8`, and the two builds ran in turn, twice. Both gave the same answers.

| seconds | before | with windows |
| --- | --- | --- |
| a query of 387 MB, alone; its bytes need 6.6 | 14.2 and 7.6 | 7.5 and 7.8 |
| four of 19 MB beside it, which take 0.8 alone: their mean; the worst | 2.0 and 2.0; 4.4 and 4.1 | 1.8 and 1.9; 2.5 and 2.8 |
| three at once: that of 175 MB | 9.2 and 9.3 | **4.3 and 4.2** |
| that of 387 MB | 18.8 and 21.2 | **11.2 and 11.1** |
| that of 700 MB | 29.0 and 30.3 | 30.6 and 31.2 |

The 14.2 s is not the link's. We traced one such run: a worker had been suspected just as the query opened, and the other got all its tasks.
With four uneven workers and 16 queries in 40 s, the cores were short too, and one run of each showed no gain: a median of 4.2 s for 3.3.

On separate machines, 40 queries arrived in 144 s. These are single runs, and the second pair has the fix of the [reads of salts](bugs/B6160-each-task-read-all-salts.md).

| | taken by the hosts | median, s | sum, s | segments sent again | timeouts of TCP |
| --- | --- | --- | --- | --- | --- |
| before | 9% | 8.7 | 822 | 111,000 | 830 |
| with windows | 13% | 9.4 | 864 | 121,000 | 1,782 |
| before | 9% | 5.6 | 585 | 61,000 | 406 |
| with windows | 13% | 8.9 | 692 | 35,000 | 452 |

In the second pair, a round of 64 to 256 kB took a median of 20.5 ms before and 20.7 after. The hosts' share differed, so a small gain or loss could hide here.

**The design also had two faults,** which its own tests in that commit show, and which may have cost it there.

- While the leader is held up by a narrow receiver, its bytes fill the worker's own window. Lower ranks then never find out that other paths have room.
- Between two followers on different paths, the less urgent keeps whatever share it has.

Letting a follower send one message on an idle path should mend the first. That was not tried. The design is worth another look where wires, and not processors, are short.

## Sending lost packets again sooner (the same commit)

On a full link a small message stalled for 230 ms or more, which is TCP's least timeout. `TCP_RTO_MIN_US` at 20 ms was part of both runs above, and was not timed alone there.
By itself on the rig it sent 929 segments again for 162, in one run, and gained nothing. We think that a starved machine's pauses look like losses. Timeouts were also rarer in the hour than in the probe: about one in three seconds for each worker.

## What limits a connection

We sampled the sockets during the hour on separate machines. Of 141 connections for gates that had unsent bytes, 24 were held by TCP's congestion window, 4 by the receiver's, and **113 by neither, and so by BBR's pacing**.
Their median pace was 200 Mbit/s, and the median backlog 45 ms. A pool gives each message to the connection that was used last, and a write to it returned at once, so we suppose that the others often idled.

With `TCP_NOTSENT_LOWAT` at 256 KiB, a writer keeps a connection that has a backlog, and the next message takes another. These ran on three workers a party with 7.5 million rows, each setting made by `sysctl`, in one order and then in reverse. All 80 answers were right.

| seconds | a sort of all encounters | the last of four queries at once |
| --- | --- | --- |
| BBR | 23.8 and 22.3 | 7.0 and 5.9 |
| **BBR, with the bound** | 21.7 and 18.9 | 5.8 and 8.2 |
| CUBIC | 22.1 and over 25 | 6.3 and 7.6 |
| CUBIC, with the bound | 20.2 and 18.5 | 6.0 and 4.9 |

Cheap queries alone did not differ. We took the bound, for gates and for fetches, and left the congestion control to the operator. The rig showed no difference, even with links that narrowed for 0.6 s at a time.

**Within one machine the bound is off.** There, in seven runs each, three large queries took 9.8 s with it and 9.5 without, and a cheap one beside them 2.2 s for 1.9.

## What is fetched

In the hour on separate machines, workers fetched 14 GB beside 80 GB of gates. We looked at every fetched byte of 40 queries of `held-out-8`, on four workers a party and 7.5 million rows. A party fetched 1.2 GB, and sent 3.9 GB of gates.

| of the fetched bytes | |
| --- | --- |
| shares that are all zeros or all ones | 7% |
| the second of two equal shares | 2% |
| asked for twice by one task | 3% |
| fetched before by another task on the same worker | 4% |

Removing all four would save 4% of a link's bytes, so we left them. A merge's fetches were not counted. A task that is placed early already asks for its inputs while others run their gates.

## An exchange of a thousand chunks

A shuffle's stages took 3 to 5 s with 128 tasks, and [16 to 40 s with 512](a-billion-rows.md#the-second-try). A task reads one *piece* of each plane from each task before it.
We timed a shuffle by itself, which is three exchanges, with all three parties in one process on six cores. It was the profile `quick` with the C library's allocator, so these costs are too high. Each is one run.

| chunks | rows in each | planes | workers a party | seconds | core-seconds |
| --- | --- | --- | --- | --- | --- |
| 128 | 65,536 | 8 | 8 | 3.9 | 21 |
| 256 | 32,768 | 8 | 8 | 7.3 | 41 |
| 256 | 32,768 | 64 | 8 | 33.5 | 196 |
| 256 | 8,192 | 8 | 8 | 10.2 | 34 |
| 256 | 8,192 | 8 | 24 | 15.5 | 56 |
| 512 | 4,096 | 8 | 8 | stopped after 70, with its start | |
| 1,024 | 2,048 | 8 | 24 | stopped after 300, at 27 GB | |

The third row has 33 million pieces more than the second, so **a piece costs at most 4.7 µs**, with its rows. The profile is flat: copies, allocations and waking threads lead.
For rows of 110 planes that is at most 1.5 core-seconds for each worker in a stage of the slow run, and 5.4 with 1,024 chunks on 100 workers. So the pieces do not explain 16 to 40 s, and we did not join them.

The reads of salts may. Every task read the same few objects, at 4 MiB each. On paper one such object keeps its machine's link busy for 14 s with 512 tasks at 1.2 Gbit/s, and for 2 s with 128 at 1.9.
**That is not shown, and the exchange of a thousand chunks has still not been timed to its end.** Its cost does grow with the square of the chunks, and so does the memory of its waiting pieces, which nothing counts.
