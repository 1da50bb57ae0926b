# The fault suite: judging by snapshot numbers, and what it found

## The problem

The promises in `docs/faults.md` are about what clients see while nodes fail. With many hospitals uploading at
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

## Still open

- In the unbroken storm an upload can wait for nearly the whole run (91 s with seed 1), which is near the limit of
  120 s. The client waits for as long as the parties say that they are working.
- In the run on separate machines, coordinators logged "its other holder has no sound copy" for objects of some old
  timelines, at all three parties for at least two of them. No call failed by it. It looks like a leftover job that reads a
  timeline which was rightly deleted, and so a false alarm, but that was not traced.
- If a store is emptied between the end of a merge and its signing, the four tries fail within seconds, since the new
  timeline is not made again. The hospitals can get exit 3, and their next try succeeds.
