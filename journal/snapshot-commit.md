# Committing a snapshot: signatures that bind nobody, and entries that are fetched

## The problem

A snapshot needs all three parties' signatures, and each party may crash at any point and come back
with an old disk or none. Two demands pull against each other. A signature on an entry that never
completed has to give way, or one crash of the proposer wedges the log. But once signatures give way,
two complete entries can exist for one number, and if two parties store different ones the log is
forked for good.

## Options

1. **Signatures bind, and are kept durably.** Not built. A proposer that loses its proposal wedges the
   log, and a follower with an old disk breaks the binding anyway.
2. **Ballots, as in Paxos.** Not built. They rest on durable promises, which is just what an old disk
   takes away. And there are no quorums to intersect: every step needs all three.
3. **Signatures give way, and any complete entry is stored on sight.** This was our first
   design. The model forks it with one lost disk: the proposer completes E, a follower's copy is still in
   flight, the proposer comes back empty and gets E' signed, and then the late E arrives.
4. **As 3, with a ticket.** A party only takes in the answer to its own question, and drops the answer if
   it has signed anything since it asked. The model still forks it, with two lost disks, if the two
   followers may fetch from each other.
5. **As 4, and followers take entries from the proposer alone.** The proposer takes them from either.

## Choice

The fifth. It needs no durable state but the log itself, so there is nothing for an old disk to get
wrong except the length of the log. The rules are `crates/store/src/commit.rs`, with no input or output
in them, and `crates/store/tests/commit_model.rs` runs that same code under stateright. With two
proposals and two restarts (each with any prefix of the disk), and messages late, reordered or lost, it
visits 1,306,691 states. In each, no two logs fork, nothing acknowledged is missing, and one more entry
can be committed. Options 3 and 4, and a party that skips catching up, are in the test as planted bugs.

The model is of crashes, not of cheats. A cheating proposer can show the two followers different
complete entries. They then refuse to work with each other, which stops the service and no more.

One party always proposes. Rotating would buy nothing, since nothing moves without all three.

## Wrong guesses

- I first wrote the property "a party that has caught up has every acknowledged entry". The model
  refuted it in a third of a second. A proposer can store an entry, give its receipt, lose its disk and
  catch up from followers that have not yet stored it; they then do, and the batch is acknowledged. What
  holds is that a party has all that was acknowledged *when it started*. So a query must run on the newest
  snapshot of *any* of the three, and the proposer's word alone will not do.
- The first model let every party ask every other at any time. It ran out of 12 GB. Leaving out questions
  whose answers cannot change anything, and starting from parties that are level, brought it to 8 s.

## Around the commit

- **Every request is a poll** that is answered within a second and may be repeated. Checks and merges run
  under their own names, apart from any connection. So there is no recovery path: a restarted party is
  asked the same thing again. Only a batch that has passed its check, and the proposer's current order,
  are written to the catalog.
- **Gathering.** A merge rewrites the whole timeline, so the proposer waits while any hospital is visibly
  at work (it says so twice a second while it reads its files), for at most 60 s. A fixed window would
  either split a night into several merges or delay every lone upload. 18 uploads at once made one
  snapshot; a lone one waited for nobody.
- **A coordinator killed in mid-merge.** At 200,000 encounters, 2 workers a party and 5 ms, on a busy
  machine, the first merge took 6.8 s from its opening to the last acknowledgment. With a kill and restart
  5 s in, it took 7.7 s (the proposer; 51 of 73 tasks were found finished) and 6.9 s (a follower). One run
  each.

The rules here have since been replaced by a [chain](chained-commit.md), which also holds against a corrupt party.
