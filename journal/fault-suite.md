# The fault suite: judging by snapshot numbers, and what it found

## The problem

The promises in `journal/fault-runs.md` are about what clients see while nodes fail. With many hospitals uploading at
once, an answer may rightly have any of very many sets of batches, so the check has to learn which.

## Options

1. **One hospital, so that each answer is a prefix.** Simple, but it never has two batches in a merge or two
   contents under one name.
2. **Tag each row with its batch, and group by the tag.** Not built. The tag's domain bounds the length of a run, and
   only the census would say what it had read.
3. **Take the snapshot number from each answer, and each snapshot's batches from the hospitals' last lists.** Both
   are the system's own word. But every answer must be exactly right for the snapshot that it names, every row has a
   random amount that the census sums, and every receipt must agree with the lists, so a false number shows.

The third was built. The right answers are worked out in plain Rust, so the suite needs no database.

## What failed

No run gave a wrong answer or lost an acknowledged batch. Two runs broke the promise not to hang.

**Seed 2 with a standby: two uploads took over 120 s**, and ten more ended with exit 3. There were two causes.

- A party that lost its catalog during a merge no longer knew that it had checked the batches. The proposer tried
  the same merge four times, never had them checked again, and failed them all. Now it asks after a failed try
  which batches a party lacks, and sends those back to be checked.
- With a load average of 200, one task of the merge took longer than the gaps between faults. That is not mended.

After the fix the same seed passed with the suite unchanged: no exit 3, and 85 s for the longest upload.

**Seed 3 in bursts: five calls hung for 120 s, with no fault in force.** A waiting batch had lost one copy of a share
to an old store, and 4 s later the other to an empty one. Nothing acknowledged was lost, but the merge tried 32
times, four times over, to read what was gone, and every other hospital waited behind it. Now a party that finds
both copies gone asks the hospital for them again, and the merge goes on without that batch. The same seed then
passed, with 44 s for the longest upload. Timing differs between runs, so each fix also has a test in the ledger.

Reading the code for the first of those showed two more:

- A withdrawal is the same request each time, and asking for it kept its failure alive. One whose merge had been
  given up could never succeed while the hospital kept trying. A failure now stands for 20 s. This has no test of
  its own.
- A store that was emptied under a running coordinator was noticed only through its newest timeline. If a merge had
  just replaced that, the raw batches had one copy until the daily scrub. The collector now looks for their folders.

## Wrong guesses

- **That more faults test more.** With a fault every 4 s, the first failing run made no snapshot in its first 120 s
  of faults, so the commit was hardly tested. Bursts, with ambushes at the end of a merge, raised the uploads that got
  through from 17 to 55 on one seed, and found the second hang. They were the default for one commit. That would have
  been to change a test that had failed, so the unbroken storm is the default again, and CI runs both.
- **The first plant for equal traffic was not caught.** It added a byte for each row of the result, and the two data
  sets gave as many rows, so the bug had no effect. It now depends on the result's digits.
- **That a full disk ends when there is room again.** SeaweedFS went on failing some writes, with "no space left",
  for minutes, until it was restarted. Trefoil answered those uploads with exit 3.

## Why uploads starved

An upload could wait 102 s in `--seed 2 --burst 3`. We blamed the faults, and the logs showed two other causes.

- **Priority.** Checks and merges ran at the lowest priority, and on a saturated machine got next to nothing. With a load average over
  100 on 24 cores, the first load of 20,000 rows took 45 s *with no fault at all*, and merges took 15 to 47 s. Those with under 9 s of
  planned work now run at an ordinary priority, since they can hardly delay a query. A large merge still yields to queries.
- **A question that was not asked again.** With that mended, one stall of 60 s was left. A party gave its shares of a check's bit, and
  then restarted. Another still needed it to run the check, but had its answer and never asked again. So that job waited out its
  patience, and the merge waited for that job. A party that is done is now asked again until all three are.

| same seed, suite unchanged | first load | uploads in the storm: median | longest |
| --- | --- | --- | --- |
| before | 45 s | 38 s | 94 s |
| priority | 6.3 s | 15 s | 68 s |
| and asking again | 8.6 s | 14 s | 37 s |

The load from other work was not controlled: it was 85 to 150 in the first run, 60 to 100 in the second, and about 160 in the third.

**The unbroken storm then failed**, with `--seed 1 --standby`, beside that third run: six uploads passed 120 s. A merge needed about
7 s, and a fault came every 4. When one did end, a store lost its new timeline before the signing. Nothing can fetch such objects again, so
four tries failed alike, and the batches were set aside for 20 s. Now the proposer asks who has lost the draft, and merges again at
once. The next run of that seed, at a like load, took that path once and kept every promise, with 97 s for the longest upload. Timing
differs between runs, so the ledger has a test that deletes an object of the new timeline before the signing.

The failed run also reported wrong answers, and they were not. When no upload of a name is acknowledged, the checker takes the first
content that was sent. Here the second had won, and its uploader was killed for hanging. That was checked again by someone else.
Two names were in doubt, with two contents each. Of the four outcomes, three leave 10 of the 58 answers wrong, and one leaves none; it is
also the one that the later refusals and the receipts' padded sizes point to. The checker now passes over a content that was refused for
good. It still fails every record that it failed before: without a hang, a name with two contents and no receipt has had both refused.

**A third cause: a small merge began again from nothing.** Only jobs planned at over 15 s were checkpointed, so the failed run's log shows
one merge opened five times in 40 s, each time with no task done. Merges with under 32 MiB of outputs now checkpoint too. That gains less
than we hoped. In the next run of that seed two merges went on from 4 checkpoints and took 4.3 s more, against about 9 s for a whole one.
But a lost catalog still means a new order, a lost store takes the checkpoints with it, and those are half of the faults. The longest
upload took 61 s there, 57 s with `--seed 22`, and 64 s before and 52 s after with `--seed 11 --standby`. The load average was 100 to 230
and not controlled, so that shows little.

## Kept snapshots, detached queries and drains

Three more clients were added, with random streams of their own, and the drains come after all the rest. So a seed's faults and its
other clients' draws are as they were. The first two runs both failed.

- **A confirmed hold was lost** (`--seed 12 --burst 3`, 25 refusals; `--seed 11 --standby`, 39). A party that lost its catalog served the
  hold on the word of the other two, but never wrote it down again. Once a second party lost its own, the snapshot could not be read.
  The test of that feature had erased only one.
- **A released hold came back** with an old catalog, at one party. No list showed it, and it took the researcher's room: 19 holds were refused.
- **A drain failed a query**, once. A coordinator resigned between the admission and the detaching. The client now submits again.

For the first two, following the majority would do, but a change that has reached one party first would be taken back, and two lost
catalogs would outvote the last good one. The parties' own clocks could order changes only if they were in step. So the researcher stamps
each change, each party keeps the latest stamp for each researcher, and a party follows only where both others are later and agree. It does
so before it answers anybody. Both seeds then passed, and so did eight other runs. The longest upload of all took 69 s.

**A plant found a blind spot in the suite.** Results that outlasted their discarding were not caught. The fetch began in the millisecond in
which the discard ended, and such calls counted as concurrent. The same had been true of any census that began in the millisecond
of the receipt before it. The record now lets the clock tick between a client's calls. The plant is caught 10 times, and the last two of those
runs passed with that change.

## The false alarm of a lost object

On separate machines, all three coordinators had logged "no sound copy" for timelines that were rightly deleted. A merge that was called
off lost its watcher, but a background job stays open for a minute so that a successor can take it up. So it ran on, beside the merge
that replaced it, and could read the old timeline after that was deleted. This comes from reading the code, as the message did not
recur here; but one run had four merges called off while they ran. Such a job is now closed at once. And an object that no party
has any use for raises no alarm, which has a test.

## Still open

- Faults that never let up can still hold an upload back for as long as they last. The client waits for as long as the parties say
  that they are working. On an overloaded machine that has been over half of the limit of 120 s.
- So it is with a sort. On small tables it has tasks of hundreds of rounds, and one that is hit begins again. One took 96 s.
- If two rivals under one name both hang, the checker can guess the content wrongly, and then reports wrong answers as well.
