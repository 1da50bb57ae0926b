# A log that loses nothing: a chain, a fence, and keys that end

## The problem

The [commit](snapshot-commit.md) was checked under crashes only. An attack on the running system lost acknowledged batches in three ways.

1. A catalog was restored under a running coordinator. Its term was still there, so nothing was noticed, and later entries were
   written beyond a hole. After three such restores and a restart, four batches were gone.
2. A corrupt proposer had a rival snapshot signed, and fed it to a party that had lost its catalog. That made two against one,
   with no alarm, and the majority lacked the batch.
3. A party's earlier signing key counted for ever. With one, party 0 changed a count from 20 to 13, and was lent the third share.

We first put the two faults into the model, with the rules unchanged (commit `e61403b`). It found the first in 21 steps and the
second in 14, in under two seconds.

## Forks

| option | outcome |
| --- | --- |
| Allow forks, raise an alarm, and resolve by receipts | Not enough alone: every fork would need hospitals and three operators. |
| Ballots that each follower records durably | Not built. A lost disk takes the promise away, and a corrupt party can name a ballot so high that nothing follows. |
| A second round of signatures, on "I have stored it" | Not built. A party with a lost disk gives that signature twice too. |
| **A chain**: a party stores only what all parties before it have | Chosen. The later of two honest parties has a beginning of the earlier one's log, whoever is corrupt. |

The chain needs no new state on disk. What it needs is care when a disk is lost, since the earlier party may then have less than the later.
A *recovering* party asks both others, stores nothing if they conflict, and takes entries from either. Its question voids what they
were about to store, and its answers make them wait. This replaced the earlier rule that a signature voids a fetch.

The price is one more hop before party 2's receipt, two round trips between coordinators, against a merge of seconds to minutes.

| the model, with the real `Replica` | proposals | restarts, with any beginning of the disk | states |
| --- | --- | --- | --- |
| all honest (it also checks that the log never wedges) | 2 | 2 | 336,092 |
| party 0 corrupt | 3 | 3 | 942,540 |
| party 1 corrupt | 3 | 3 | 90,650 |
| party 2 corrupt | 3 | 3 | 122,256 |

Each of six rules is also left out in turn, and the model must then fail.

**Wrong guesses.** The model refuted the first version of the chain twice, in under a second.

- I thought that a receipt could follow storing at once. But a recovering party 2 can take an entry from the corrupt proposer, give its
  receipt, and lose it again before party 1 has it. One more loss, and an acknowledged entry is nowhere. A party now gives a receipt only
  when it has seen the entry at the parties before it. Outside recovery that is so already, and costs nothing.
- A proposer could collect signatures while it was still recovering, and use them afterwards.

**What the model leaves out.** A disk comes back with a *beginning* of what it had. A backup can also hold an entry that was
never acknowledged and has since been replaced. And a party that was corrupt may still hold its rival. For those there is an alarm,
and `trefoil log resolve`. It is not automatic even at two against one, because one of the two may be corrupt and the other
may have restored such a backup. Our first command did give way to two against one. But the corrupt party can show each honest one
the other's side, and both would have dropped theirs. So it needs a receipt, or the operator's word that none exists, and it deletes nothing.

## Catalogs that go back

Putting the log's head into every write's condition would have been enough for the log. But the audit log and the quotas go back with it.
So one cell holds a revision that every write replaces, and the pulse reads it four times a second. Writes of one coordinator now take turns.
etcd's own revision would not do: a restored member soon counts past it, and SQLite has none.

A coordinator that notices replaces its own process. Starting over inside the process would leave its spawned tasks running on old
beliefs, and merely exiting would leave a network without a supervisor stopped.

That alone would *lose* data when all three catalogs are restored at once, since three coordinators would each forget the only copy. So
each entry is also written to the party's object store before any receipt. The write is not part of storing the entry: a full disk
would then stop the comparison of logs, which the collector needs in order to free that disk.

## Keys that end

A retired key has a last snapshot in the network file. We considered a handover entry in the log itself, but a corrupt proposer with the
stolen key would simply never propose it. The number is set after the party has stopped using the key, so no upload races with it. If it is
too low all the same, a coordinator refuses to start, where before it would have taken its log for damaged and dropped the rest.

An object's header has the number of its share. So even a log that was forged before the theft was noticed cannot make a party lend the third share.
