# Three hundred workers and a billion rows

**Problem.** The scheduler had been simulated with 1,000 workers, and 300 had run on one machine with little data. Neither has a
store that is slow, links that are uneven, or a scheduler whose own time counts. [docs/performance.md](../docs/performance.md) has the
machines, the commits and the results. This is what broke on the way. Each figure is one run.

## Checkpoints: written to the store, read from memory

With 75 million rows, 16 workers a party and S3, the first load had not ended after 7 minutes, and was going backwards. Workers
used a sixth of the processors. A task takes some 200 KB from each of hundreds of checkpoints, and SeaweedFS moves 4 MB for each.
Reads timed out, a failed read counted as a lost checkpoint, and making that again needed its inputs, which were deleted.

| option | |
| --- | --- |
| no checkpoints where memory allows | each pass reads all of the last, so one lost worker would cost the whole job |
| checkpoints at a few stages | on paper 2 million requests to read one such stage at a billion rows |
| write all, and keep them in memory too | chosen: the store is read only for a worker that is lost |

That load then took 218 s. Also, a reader now asks the store whether a file is really gone before it says so.

## Plans

The first load's plan has 49,305 tasks, compiles in 9 s, and is 19 MB compressed. A query's is 0.15 to 0.6 MB. On paper, sending the
first to 100 workers on their control connections would look like silence, and they would dial again for ever. So plans are
compressed, a large one goes through the store, and a background job's goes only to workers that get a task. We did not run it the old way.

## Connections

Each party chose its least busy worker for itself. One stall put the three out of step, and soon every worker had met every other,
at a dozen connections and threads a pair. In a load, a machine had up to 870 threads with 16 workers a party. Now a task goes to
its worker's usual partners unless they are much busier: 190 to 490 threads, with 100 workers.

## Slow workers that were not

With 64 workers and 16 clients we got 4,120 queries an hour, and a third of the machines were nearly idle. A worker has one task a stage,
so one unlucky timing made it slow. Its chunk moved to a cold cache, whose reading made the next worker look slow. Tasks of queries
that only yielded to the favoured one were doubled, too. Now it takes three slow stages in a row, the clock starts when the inputs
are there, and a query that yields is not doubled. We then got 11,543, and the wasted bytes fell from 11% to under 1%. That build also had faster
gates and proofs, so the gain is not all from this.

The price showed at a billion rows. A worker slowed tenfold held up the queries of the first 35 s, by up to 28 s, and the p95 under
faults missed its goal. Our guess is these two rules: overlapping queries wait their turn before anything is doubled. Doubling a
task that is very late, even in a query that yields, is the next thing to try.

## The scheduler deposed its own coordinator

At a billion rows and 1,000 queries an hour, the network collapsed within 20 s, and stayed down for as long as queries came.
Workers were killed for lack of memory, so **we blamed their allowance**, cut it from 6,500 to 4,500 MiB, and saw the same again. The first line of
trouble in the log was the coordinator losing its lease. The scheduler shared a task with the lease's renewal, and with a few queries
of 3,000 tasks its passes left no gap. Each takeover scattered tasks over cold workers and new connections (3,500 threads a machine), which took the
memory. The scheduler now has its own thread, and the same 75 queries were all answered. No test holds this in place.

Not mended: the memory of connections is not counted, and nothing damps such a storm once it has begun.

## The night

One try, with queries running, on workers of 4,500 MiB. Within 40 s of the merge's start one worker held 8.3 GB, machines were swapping,
and we stopped it. The stage under way copies 7% of each stored chunk, reads the chunk whole, and was charged for the 7%, so
two dozen ran at once. [full-size](full-size.md) had guessed at this. It is now charged for the whole. That is tested
on a small graph, and has not been run at this size. By the first load's pace, its 8,100 G gates would take 200 s without queries.

## What we left

- **The rush on the store after a merge.** The first run of each query took 5.2 s against 3.4 s (geometric means), and 11.9 s at worst.
- **Heartbeats** take under a core of a coordinator's machine at 100 workers, most of it in the tunnel.
- **Catalog writes** are for each batch and query, and not for each task.
- **The carry step** reads from 965 tasks. We did not time it apart; the cheapest query took 1.9 s, against 0.8 s at 75 million rows.
- **72 chunks on 64 workers.** Smaller chunks would fill them, at more tasks for everyone else.

Two changes were made on paper alone. A merge waits longer for large batches, so that a first load is one merge; the 100 were.
And the scheduler looks at a large merge at most every 0.3 s.
