# The hour, the night and the load on separate machines

**On the same 34 machines, the hour's p95 fell from 63 to 24 s, a night from 345 to 173 s, and the first load from 707 to 425 s. All three goals are still missed:** they are 10, 125 and 290 s.
Each figure is one run, and the two versions did not take turns. The machines' hosts took less during the second, so some of the gain is theirs.

## The questions

Each was written before its machines were borrowed. On one machine no link is real, and all workers are equally fast, so it cannot answer them.
Eight workers of 4 cores a party is what `docs/performance.md` prescribes for 75 million rows, so that is the smallest network that can.

1. At 295a1301: do the promises hold under peak traffic when whole machines fail in the middle of long work, and which load breaks the system?
2. Before any change of speed: for what do the tasks wait, on which machines are the late ones, and what are the bytes that workers fetch from each other?
3. On those same machines, and on the same arrivals: what does each of the first changes gain by itself?
4. Most connections with a backlog were held by the pacing of BBR. Does another congestion control, or a bound on unsent bytes, shorten the rounds? Three workers a party and a tenth of the rows can answer that.
5. What do 295a1301 and the result take for the first load, the hour and a night, on the same machines? Do the first three rules for faults hold beside the hour's traffic?

## The method

A party had 8 workers of 4 cores with `--memory-mib 11000`, and three machines of 2 cores for etcd, the store's index, the coordinator and its standby. Seven of the workers' machines held SeaweedFS's volumes.
The parties were 10 ms apart, there and back. The policy was open, and `checkpoints_mib` was 50000. The machines are virtual and shared, have AVX-512, and reach each other through tunnels that use their own processors.

    scripts/spread write PLAN --party ... --schema workload/schema.sql --hospitals 18 --store-hosts 7 --cores 4 --memory-mib 11000 --upload-window 00:00-23:59
    scripts/spread run PLAN HOST --data DATA --logs LOGS        # on each host, with TREFOIL_LOG=info,trefoil_worker::phases=debug
    bench/machines watch LOGS --device DEVICE                   # on each host
    trefoil synth --dir FILES --encounters 60000000 --nights 2 --seed 6003

All 18 hospitals then uploaded at once from one machine, 100 queries of `workload/held-out-9` arrived at random within 360 s, and the hospitals sent a night. A script like `bench/hour` recorded every call, and compared each answer with DuckDB's.
`bench/machines table` and `bench/tasks` made the figures below from party 0's machines. The *limit* is a party's gates at the links' mean rate, which was measured with six connections from each worker while all sent at once.

## Where the time goes

*Before* is 295a1301, and *after* is 1351c0f7. A link carried 1.87 Gbit/s on average, from 0.5 to 2.7. All 200 answers were right.

| | the load: before | after | a night: before | after | the hour: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| **took, s** (for the hour, the p95) | **707** | **425** | **345** | **173** | **63** | **24** |
| the median; the p90; the worst | | | | | 7.5; 43; 116 | 2.5; 17; 47 |
| the limit, s (for the hour, of the sixth largest query alone) | 147 | 145 | 64 | 64 | 4.3 | 4.2 |
| times the limit | 4.8 | 2.9 | 5.4 | 2.7 | 15 | 5.8 |
| half, 90% and all machines had finished, s | 694, 701, 701 | 421, 422, 422 | 340, 343, 343 | 171, 171, 171 | 372, 373, 373 | 363, 365, 365 |
| half, 90% and all of a stage's tasks, summed, s | | 438, 595, 686 | | 195, 247, 285 | | 479, 664, 797 |
| computing: the worker's share of its machine | 13% | 19% | 13% | 21% | 18% | 15% |
| sending: the kernel and the tunnels | 16% | 19% | 17% | 22% | 23% | 15% |
| the store's gateway | 1% | 1% | 3% | 2% | 3% | 1% |
| taken by the host | 17% | 14% | 15% | 10% | 20% | 10% |
| waiting | 53% | 47% | 52% | 45% | 36% | 59% |
| a link's gates; all that it sent, Gbit/s | 0.39; 0.68 | 0.64; 0.88 | 0.35; 0.74 | 0.69; 1.00 | 0.49; 0.97 | 0.48; 0.62 |
| the share of gates | 57% | 73% | 47% | 69% | 51% | **77%** |

Sending is what the other rows leave of the busy time, and includes the store's volumes. The disks were at most 2% busy. Party 0 suspected healthy workers 41 times before, and never after.
In the hour after, the workers wait more because the same work takes less. The last queries were last because they had more work: the five slowest sent 8 to 15 GB, where the mean is 1.8.

**Two earlier runs of the old engine, on other machines.** Where hosts took 7%, 295a1301 needed 502 s, 300 s and a p95 of 36 s (median 4.3), at limits of 144, 62 and 4. Its workers computed for 8 to 10% of the time, and waited for 60.
Where they took 12 to 16%, 3bb1f89e needed 907 s, 395 s and 61 s (median 6.2). Half, 90% and all of its stages' tasks summed to 786, 1,328 and 1,542 s in the load, 342, 616 and 713 in the night, and 877, 1,959 and 2,482 in the hour.
So the machines alone can change a figure by four fifths. The result beats even the best of the three old runs, though its hosts took more.

## What the trace showed

- **A link is processor time.** At 2 Gbit/s each way its tunnel takes two of the four cores. The slow machines are those whose host takes 30 to 55% of their processors, and which those are changes within minutes.
- **The late tasks were on those machines, or had a partner there.** In a sort's main stage, calm trios ended after 27 to 30 s. Those with a starved member ended after 55 to 62, while the others idled. So stages are now [dealt by speed](uneven-machines.md).
- **Most of the "fetches" were no fetches.** In the hour, gates were 0.40 Gbit/s of a link's 0.94, and fetches between workers about 0.1. Another 0.35 was SeaweedFS, moving 4 MiB for each salt that each task read again ([B6160](bugs/B6160-each-task-read-all-salts.md)).
- Connections between parties sent 3 to 9% of their bytes twice, and a full link tripled the round trip.
- Readers do not wait for a whole stage, but an exchange reads every task before it. They did wait for checkpoints, which [cuts](cuts.md) has ended.

## What each change gains

These are the same 40 queries (81 GB) in 144 s, each time from a restart, on the machines of 3bb1f89e's run. Each is one run, and all answers were right.

| | median, s | geometric mean | sum | hosts took | a link's gates; all |
| --- | --- | --- | --- | --- | --- |
| 3bb1f89e | 8.7 | 11.0 | 822 | 9% | 0.41; 0.82 |
| **headers are read once, and whole blocks are kept** | 5.6 | 8.2 | 585 | 9% | 0.45; 0.66 |
| **an early form of the dealing**, alone | 7.1 | 9.8 | 758 | 13% | 0.39; 0.81 |
| [windows by rank](full-links.md), alone | 9.4 | 11.8 | 864 | 13% | 0.35; 0.77 |
| those windows, with the headers read once | 8.9 | 9.4 | 692 | 13% | 0.41; 0.59 |

The windows showed no gain, and were removed. The headers and the blocks were not timed apart. [The new plans](costliest-plans.md) were only counted, and the cuts were timed only in the model.

On three workers a party with 7.5 million rows, four settings of TCP took turns, there and back. One sort of all encounters took these seconds:

| | no bound on unsent bytes | a bound of 256 KiB |
| --- | --- | --- |
| BBR | 23.8, 22.3 | 21.7, 18.9 |
| CUBIC | 22.1, over 25 | 20.2, 18.5 |

So the bound was taken, and the congestion control is left to the system. Cheap queries did not differ.

## Faults beside the hour's traffic

**At 295a1301,** 938 of 1,016 queries were answered, and all rightly. The others met a party's absence, but for one (X5203). All 73 changes were kept, and no node crashed.

| trial at 295a1301 | what happened |
| --- | --- |
| A sort of 90 GB alone, with a cut of 120 s and a lost worker | It wasted 2.1 GB. |
| That sort, detached, beside 600 queries an hour | It had no checkpoint after 238 s of running. It began again after the cut, and again after the worker's loss (B5200, B5202). |
| A sort of 46 GB beside those queries, 100 s old | It exited 3 when a party was cut off (B5200). |
| A burst of queries beside one starved machine | 11 queries lost outputs to closed connections, with no fault (B5201). |
| Two nights beside queries, with power cuts, a cut link and lost coordinators | They took 973 and 1,011 s. The first wasted 7.7 of 184 GB. |
| One machine starved by 48 idle loops | The hour's p95 was 1.2 times the calm one. |

**At 1351c0f7,** both sorts began together beside 600 queries an hour. Party 0 was cut off from 75 to 135 s, and a worker's machine was destroyed at 215 s.

| | what happened |
| --- | --- |
| the sort of 46 GB, with its client attached | It waited the cut out, was answered after 174 s, and wasted 3.6 GB. |
| the sort of 90 GB, detached | It met both faults, was answered after 307 s, and wasted 13.3 GB in all. That is about half a minute of its own work. `fetch` exited 3 in the cut, and was repeated. |
| 53 other queries | Ten met the cut, and exited 3. The others had a median of 2.5 s and a p95 of 18 s. |

So neither sort began again, and no node logged a panic or an alarm. **The answers of this trial are unconfirmed:** the check ran, but its verdict was cut from the output, and the machines had been given back.
Power cuts, takeovers and nights under faults were not repeated. All three clusters together took 238 core-hours.

## What stands in the way

- **Processors bound these links.** A bit of gates costs a machine 2.6 ns in all, of which half is the worker's. So a worker carries at most 1.4 Gbit/s of gates, and not 1.87. By that limit a night needs 86 s, the load 190, and the sixth largest query 5.6. The night and the load are 2.0 and 2.2 times that.
- **Large queries meet each other.** The hour needs 129 s of all the machines, and eight queries have over two fifths of it. Links are not shared by rank unless their rate is declared, so those that overlap all wait. Even with equal links that are shared by rank, [the model](uneven-machines.md#what-stands-in-the-way) gives 15 s on a heavier set. A p95 of 10 s needs fewer bits, or more machines.
- **A merge's links are still nearly idle in a fifth to three tenths of its seconds.** Each sort has 4 to 10 s in which one task, and then sixteen, sort a sample. The second half of a stage's tasks still takes half as long again as the first.
- **Structures still take turns.** Two side by side would fill those gaps. But the compiler would join their stages and double the outputs that wait, which one machine has no room for. That was not built.
- **The billion rows were not tried again.** [The large exchange](bugs/U22-a-large-exchange-is-slow.md) has not been timed, so nothing says that a load would end within the budget. At this run's pace for each worker it would take 8 minutes on 100 workers.

## Wrong guesses

- We took the traffic beside the gates for fetches, as the first run had. Only the bytes by port showed the store.
- We then meant to hand a move's key streams on by name, and found that this had long been done. The first form of the trace had counted them as bytes.
- We guessed that SeaweedFS reads whole blocks only from an object's start. It did so for nearly every range that we tried.
- The run of 295a1301 began nine minutes late, since its settings had a section of the newer release.
