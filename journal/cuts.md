# Cuts by what is at risk

## The problem

No single fault may cost a job more than a minute of its own work, or a tenth of its bytes. Three rules were meant to see to that, and none did.

- A query wrote *all* its outputs once its own clock said a minute, if they all fitted in the store. Beside other jobs that clock crawled, so sorts of 4 and 16 minutes had no checkpoint ([B5200](bugs/B5200-a-long-query-beside-others-has-no-checkpoints.md), [K4662](bugs/K4662-a-lost-worker-costs-a-sort-its-work.md)).
- A merge cut wherever its gates had sent eight times what waited. That knew no time: it wrote often where little waited, and not at all in a wide stretch, so one kill cost 105 s.
- A check wrote everything after 10 s.

And a checkpoint could be read only once it was written, so each cut was a barrier, with a write to S3 across the narrow links in it.

## The design

The [scheduler's page](../crates/scheduler/README.md#long-jobs-srcjobcutsrs) has the rule. These were the choices.

**When is it decided that an output is written?**

| option | |
| --- | --- |
| at placement, as before, with the write moved behind the settling | Tasks are placed four stages early, and an output that waits long was placed minutes before anybody knew that a cut would need it. So the cuts must follow from the plan, which knows no time. |
| by a command, `Save`, for an output that has settled | Chosen. It needs no forecast, readers never wait, and a failed write fails no attempt. It also takes in whatever a branch has made ahead of its turn. |

That is sound because only settled outputs are written, as before, and because the last cut stays until all three parties have reported the next. Afterwards the placement says `checkpoint`, so recovery, deletion and the proof of an erasure are the old code. A write that is still under way at an erasure is [made worthless](late-writes.md).
Writes of cuts wait for the disk. Before, a loss of power could take a folder's newest checkpoints after the older ones had been deleted.

**How long is "a minute of its own work"?**

| option | |
| --- | --- |
| the plan's estimate | On the borrowed machines it said about 30 s of a sort that took four minutes, since no link's speed was declared. |
| the wall's clock | Safe, but in an overload every starved query would write about a dozen cuts, and so make more load. |
| the clock that finds late tasks | That was the bug. |
| the wall's clock, less what other jobs' plans took meanwhile, and at most four times the job's share of all work | Chosen. It errs on the long side, since plans are too hopeful. Only a job that is nearly starved gets much of a discount. |

It is an estimate. A job that runs at full speed beside others which take none of its resources is underestimated, as far as its own plan is too hopeful.

**Where?** After the stage with the fewest bytes to write for the time that it protects, among those that end between a third and three quarters of the limit. We first meant to save all that waits at a well chosen moment, which needs no stages. But one straggler of an exchange holds all of the stage before, so there may be no moment at which little waits. That kind of cut is left for parallel branches and for one long stage.

**What became of the cache.** `caching.rs` decided which checkpoints stayed in memory too. Now all jobs keep their outputs in memory as far as they fit, and its one other idea, that outputs which are read in a million pieces go to the store last, is part of that rule.

## What it costs

GB that one party writes for cuts at 75 million rows, with the real plans on 8 workers of 4 cores in the model of equal machines. The model was slowed until the jobs took about as long as the goals ask, and as long as they take today.

| job | sends | the old cuts | at the goal's speed | at today's |
| --- | --- | --- | --- | --- |
| the load's first | 73 | 1.3 | 1.3 in 88 s | 8.5 in 178 s |
| its second | 180 | 6.5 | 0.5 in 220 s | 13 in 432 s |
| a night's first | 82 | 4.9 | 1.2 in 125 s | 3.2 in 241 s |
| its second | 30 | 0.1 | none in 38 s | none in 76 s |

So a night writes less than before, and no reader waits for it. A slow load writes more, because the old cuts did not keep the promise. The quicker the jobs get, the less they write.

An hour of 100 queries in six minutes, in the model of real links:

| queries | machines | sent, GB | written | p95 | p95 with no room for cuts |
| --- | --- | --- | --- | --- | --- |
| `held-out-5` | equal | 133 | none | 9.1 s | |
| | hosts steal | 133 | 3.3 | 27.0 s | 27.0 s |
| `held-out-8` | equal | 224 | none | 15.7 s | |
| | hosts steal | 225 | 16.8 | 55.6 s | 53.5 s |

In the last row the cuts are those of sorts that took 55 to 151 s. Some would have taken under a minute alone, so that is the price of erring on the long side.

On real processes, a sort of 3 million rows and 2.7 GB lost one of a party's two workers after about 80 s. On one busy core it had the limit of a minute, wasted 23% of its bytes, and ended after 125 s. Over links of 150 Mbit/s its cuts were cheap, and it wasted 0.5%. Nothing here has run on separate machines yet.

## Wrong guesses

- We meant to drop the old rule for jobs whose checkpoints cost next to nothing. But a short sort of many rounds then had 15% more attempts after a fault, which a test forbids. Such jobs have a limit of a second.
- We thought that outputs are always best in memory. Three sorts that had been quick while they wrote everything did not end in 600 s, since their outputs left their tasks no memory. That is [K1524](bugs/K1524-a-sort-of-a-billion-rows-crawls.md), and led to `waves.rs`.
- A job at its limit waited 30 s for each cut on a store that hung, and took twice as long. It now waits again only after some write has succeeded.

## What is left

- Outputs that went to a folder for want of memory are not synced, even when a cut counts on them. A loss of power just then can cost such a job more than its minute.
- A task that runs for over a minute is lost whole.
- The count of a job's losses, which hurries its cuts, begins again with each new scheduler.
