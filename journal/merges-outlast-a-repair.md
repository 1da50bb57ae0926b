# A merge outlasts one party's repair

## The problem

The outside check broke its limit of 120 s in six of [eight loads](promises-of-0.4.md). In three of them, disks were lost faster than a merge could end.
A run of seed 486004 at 3bb1f89e shows how. Its merges have two to four jobs, and take 20 to 50 s on busy cores. A fault comes every 17 s.

| what was lost | what followed |
| --- | --- |
| a follower's catalog | It no longer knew that the batches had passed, or which parts it had made. The merge was called off |
| the proposer's catalog | The order was gone, so the next had another label, and no checkpoint fitted it |
| any store, or one object of a part | No party lent what no snapshot listed. The merge was called off, once just as its last job had ended |
| any of those | The old draft counted as signed after the restart, and two of them needed an empty entry. A change of schema or a rewrite then went before the uploads that had waited |

That is several bugs of one cause: **a party could go on only from what its own disks said.**

## The invariant

Once a follower has the order that follows a job, no loss at one party has that job run again, or another merge begun for that number.
[The store's README](../crates/store/README.md#a-merge-outlasts-one-partys-loss) has the argument. The simulator's scenario `merges-under-losses` draws the losses from a seed, and reads every step from the nodes' logs.

## The options

The hard part is trust. Only two parties hold a share, and only they know that its commitment is right. If one has lost everything and the other is corrupt, the third cannot tell a true share from an altered one.
The corrupt holder could then change a row, and no proof would fail.

| option | verdict |
| --- | --- |
| Take the commitments from the proposer's order | Unsound. The proposer is the other holder of one share at each follower |
| Take them if both other parties agree | Unsound as it stands, since the third party has them from the proposer too. It needs a round in which each party tells both others, and then both must have kept their catalogs |
| Copy the records into the store | It covers a lost catalog, but not a lost store, which needs the commitments most |
| Make each part an entry of the log | Sound, and repairs would need no change. But it is a new stored format, and each part would take a snapshot's number |
| **Each party seals its own commitments, and the order carries the seals** | Chosen. Any one party can give the record back, and the party believes only itself. It needs no further round, and no stored format |

- **A MAC, and no signature.** Only its maker checks a seal. A first draft had signatures, whose length a corrupt proposer could have chosen, and which each follower would have stored.
- **The order names only the last job.** To carry all parts in it would have made the catalog's records needless. But a merge of some years has hundreds of parts, and the order is sent every second.
- **The last job is sealed too.** That takes one more step, of one round trip. In return a draft has one form, a failed signing runs no job again, and a repair before the signing is no longer bound to one call's 10 s.
- **A forgotten change is not sealed.** A seal on "this has passed" could be replayed after the hospital had ended that try. So the merge waits for the hospital, which asks every second anyway.
  The wait is bounded by the merge's own age, since a hospital can make a party forget on purpose.
- **Checkpoints are not lent.** Each would need a seal from its worker, which has no key, and workers would have to fetch from other parties' stores. So a lost store still costs the job that is under way.

The tries changed with it. Four failures ended a merge, whatever their cause and however far it had come. Now they are counted for each job, and not at all while a party is away, has no worker, or has forgotten a change. The first version missed the workers, and that a party deletes the parts of a merge after six minutes in which nobody asks. The scenario `merge-without-workers` tests both.

For [X4862](bugs/X4862-a-finished-merge-is-thrown-away.md), the first fix let a party sign a third draft if no empty entry could be had. That took the room of one more timeline, and `merges_that_fail_at_the_signing_do_not_pile_up` rightly failed.
To lift the ration of empty entries on one party's word, or once a job has begun, would have let a corrupt party make them without bound. So the word only doubles it.

## The runs

Both ran `scripts/promises/run --combined --orders --seed 486004 --minutes 12 --query-rests 8 --change-rest-s 300` on five cores. The first loads' options were not recorded, so these are a guess that gives as many faults.
The seed does not fix the timing, so the two runs met different faults. **Neither had its cores to itself,** and the second has the day's changes to the scheduler too. So they show causes, and are no comparison of speed.

| | before: 3bb1f89e, release build | after: dd390f9e, `quick` build |
| --- | --- | --- |
| its cores were busy | 99%, at a load of 3 to 100 on the machine | 99%, at a load of 240 to 510. The nodes had about three of the five |
| faults, calls, answers checked | 43, 2,478, 523 | 41, 2,511, 507 |
| wrong answers, losses, false erasures | none | none |
| merges called off | 9, and more for forgotten changes | 3, each after two parties had lost their stores or timelines |
| calls over 120 s | 12 | 10 |
| the longest upload, and query | 347 s, 279 s | 266 s, 126 s |
| a change of the schema | not ended after 420 s | 100 s |
| other breaches | [B6080](bugs/B6080-a-rewritten-refresh-refused-later-uploads.md), [T6081](bugs/T6081-the-check-asked-after-a-reported-loss.md) | none |

One merge of the second run went on through a replaced store and three emptied catalogs. **The limit of 120 s is still not kept.** These are its ten breaches:

| calls | took | why |
| --- | --- | --- |
| 3 uploads | 120 to 127 s | They waited 35 s for the merge before theirs, under lost packets. Then a store was lost three times in 35 s, and their main job of 35 s began again |
| 1 upload | 172 s | It came just after that merge had begun, and waited 94 s for it. Its own main job took 83 s, amid a drain and a party's rebuild |
| 4 uploads | 266 s | Two parties lost their stores twice, and one batch with them, so two merges were called off. The second waited for that batch in vain, for 44 s with further faults. A change of the schema and a revision ([X4784](bugs/X4784-uploads-wait-for-a-revision.md)) then went first, for 129 s, and their own merge took 68 s |
| 2 queries | 125 and 126 s | Sorts of 385 and 487 MB. They met four and two losses of stores, which take a query's checkpoints too |

The 129 s were [B6082](bugs/B6082-uploads-waited-for-three-other-merges.md), which was fixed after the run. What remains is that a lost store costs the job under way, on cores where one job takes a quarter of the limit.

Not run: the other loads of [promises-of-0.4.md](promises-of-0.4.md), the seeds of X1841 and X253, and any load on a quiet machine.
