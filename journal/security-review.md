# The first security review

**Problem.** Every part had been tested by its own author, and the proof had changes that nobody else had read. The tamper tests
altered messages only between threads in one process; on real nodes there was one false gate, and no false proof or result. So somebody
who had written none of the code read it as a corrupt party 0 (scheduler and proposer), with a researcher and a hospital on its side.
It was one short reading, not an audit. [docs/security.md](../docs/security.md) is the outcome.

## Found and mended

### An old "accept" counted for a new attempt

A complete break. A verdict is the one message of the protocol that does not depend on the attempt's keys: it is the byte 1. Messages
were routed by the job's id and the scheduler's name for the attempt. A coordinator refuses a name twice, but forgets the names when the
job closes, and a researcher opens the same job again by sending the same request.

1. The cheat runs an attempt honestly, but holds back its last proof message from its verifier.
2. As scheduler it drops the attempt at the third party, and then lets the message go. The verifier's "accept" finds no attempt there,
   and is kept as an early message.
3. The job is opened again, and the attempt gets the same name. Now the cheat computes on false shares, and never finishes its proof.
4. The third party finds the old "accept" in the right place, is satisfied, and releases its shares. With the cheat's, those are all three.

On real nodes the test `an_earlier_attempts_verdict_does_not_count_for_a_later_one` got an honest party to release a wrong result.
Errors of the cheat's choosing in an opened result can clear the policy's flag, or make the result tell about rows. By our reading, the
hash that vouches for a resharing could be replayed in the same way, to spoil a merge.

| remedy | |
| --- | --- |
| remember names for longer | a restart forgets them anyway |
| make the verdict a MAC under the attempt's key | leaves the resharing, and any message that is added later |
| **a random mark on each line; a line hears one mark from each peer** | chosen: covers every message, for 8 bytes each |

The handshake already shows that the peer's first messages are fresh, since its id covers our nonce. The mark extends that to all the
others. The lesson: the argument assumed a channel for each attempt, the transport gave a channel for each *name*, and each was right by
itself. The `Link` trait now states what it needs.

### The proposer could have a signed timeline deleted

A follower keeps the shares of a merge that it has signed, even if told to abandon it. But it remembered that in the merge's own slot,
which abandoning removes. Sign, abandon, merge, abandon deleted the shares, and the proposer could then complete a snapshot that nobody can
read. Raw batches would have survived. The test `a_cheating_proposer_cannot_have_signed_shares_deleted` showed the deletion. The memory
now lasts as long as the coordinator runs. A restart in that window still loses it.

### The documents named a guard that guarded nothing

`mpc::open` demanded a `Verified` token, and had no caller. The real guard is `Settled` in the worker. We deleted the function.

## Attacked, and held

By reading, unless a test is named in docs/security.md.

- **The proof's own changes.** With no echo, a left verifier that lies about a challenge gets messages under pads that the right one never
  uses. The right one's early opening is hidden by the last pad, or is the value that the left one could compute. The masks' point may be
  anything without helping the prover. Products of one sum share weights, but only their sum was sent. The bound 35 / 2^64 stands.
- **Keys.** No purpose serves two provers on one key. A party that sends different nonces causes different ids, which are compared before
  any proof starts.
- **Lineage**, through checkpoints, hedged attempts and restarts: inputs are matched by id, not by name. Different winners at different
  parties give different commitments, which nobody signs.
- **Old snapshots, wrong layouts**: the client needs all three to agree.
- **The third share**, by repair, by the uploader's list of missing objects, or by a batch that names another's objects; and guesses against
  commitments, content MACs and the resharing's hash.
- **The batch check** against all that the layout promises. Stored help is derived by the parties, not sent.
- **Certificates** from one party's authority at another, and **panics** from made-up reports to the scheduler.

A wrong guess: that the bound of 2^-40 covers a cheat's whole career. It covers one opening of one job, and the proposer can reopen a merge
without limit. We state the bound for N attempts instead. The policy held no better and no worse than its own page says: weighting reads one
person's value in one query. These, and the other weaknesses that we left, are listed in docs/security.md.

Not read: the SIMD kernels, the planner and its operators, the catalogs, and most of the PostgreSQL proxy.

## A second reading

Somebody else then attacked the two remedies, the ledger's other recent repairs and its deletions. Nothing was run.

- **The mark holds.** It is fixed by the first message that an attempt takes from a peer, which is the handshake. The peer's id comes under
  the same mark and covers our nonce, and is compared before any gate is read or any proof begins, even in a task with no gates.
- **No way was found to lose an acknowledged batch.** Shares are deleted in two places, and both spare what the log lists for the snapshots in
  use. Two orders can share a folder, whose name has only 64 bits of their hash, but signatures are remembered by folder.
- **Two more weaknesses**, now in docs/security.md: a signed snapshot that is held back can outlive the raw shares of its
  unacknowledged batch; and a follower, like the proposer, can have a merge begun again without limit.
- **Outside what the ledger survives:** all three catalogs lost or put back at once. The parties then agree on an old log, and after five
  minutes they delete the raw batches that it lacks.

## Ten thousand forgeries

Two real parties and a third that forges one of its 13 messages in a small task, each party in turn, and says "accept" to every proof. 94
seconds on a busy machine. No wrong result was released, and nothing was released after a false gate.

| the message was | alarm | right answer | broke off |
| --- | --- | --- | --- |
| altered | 1,006 | 263 | 413 |
| cut short | 1,673 | 0 | 5 |
| dropped | 742 | 271 | 665 |
| sent twice | 1,117 | 526 | 7 |
| replayed from another attempt | 594 | 508 | 484 |
| sent after the next | 935 | 262 | 529 |
| all | 6,067 | 1,830 | 2,103 |

A right answer is possible where the cheat spoils only the check that it makes itself, or only a verdict. These trials cover one task's messages,
not those of uploads, commits or repairs. And they would not have found the break above, which takes several steps in the right order.

## A third reading

**Problem.** Four things were new, and only their authors had read them: the proof with common coins, the shuffle, resumable uploads with
detached queries and kept snapshots, and the gates run tile by tile. Somebody who wrote none of them read each as a corrupt party with a
researcher and a hospital on its side. **No way was found to learn a row or to change an answer within one network.** It was again a short
reading, not an audit. Three things were wrong, and a test showed each before it was mended.

### The test of the old break had stopped testing it

The test of the replayed verdict still passed after the proof was rewritten, and its edits looked stricter. Reading agreed. Then we took the
check of a line's mark out, and **the test still passed**. Its cheat computed on a false share. In the new proof a party does its work once for all
three roles, so that share also spoiled its opening, and the third party raised the alarm before it ever looked at the old verdict.

The cheat now sends a false last gate, which only its left verifier can see. Without the mark the third party then releases its shares, and
the test fails. The guard itself was never broken. The lesson: when a protocol changes, take each guard out and see that its test fails.

### Any researcher could put off an erasure

A query pinned its snapshot for as long as a client was connected, also after the answer. A pin keeps every later timeline too, and the raw shares of
batches that are withdrawn. So a researcher who never hung up kept withdrawn data, and filled the disks, outside all limits on kept snapshots. The
flaw is older than those. In the test the batch was still there after two minutes.

| remedy | |
| --- | --- |
| hang up some time after the answer | a second connection with the same request takes the query over |
| **the pin ends five seconds after the job** | chosen. A party that restarts and runs the job again has a pin of its own, and one party's pin holds all three |

### A ticket served any network

An upload's masks followed from the key, the ticket and the rows. One party can interrupt an upload, which leaves the ticket. If the hospital then sent the
same batch to another network, with the same key and work folder, it sent the same shares. An institution that is party 0 in the one and party 1 in the other
had all three. The network file now goes into the masks. The price is that an upload starts afresh if that file changes.

### Attacked, and held

By reading the code against its argument, and working the argument through again.

| the gates' proof | |
| --- | --- |
| a coin released early to the right verifier | it gets only padded messages; that verifier's opening goes to the other honest party |
| two coins for the two honest parties | of the two who vouch for a share one is honest, and nothing is sent after a mismatch |
| a false opening, to read the verdict as a test of a guess | the second row of masks hides it, whichever key halves the cheat has searched for |
| the honest party's part of the last claim | the cheat could work it out, also after false gates |
| families, sums, complements, the last page | every gate keeps its own weights. A wrong family would fail honest parties, and not pass a cheat |
| the bound | 1 + 12 + 20 in 2^64, as stated |

| the shuffle | |
| --- | --- |
| a partner that lies about a seed or a challenge; a witness that alters its opening | pads that part ways; a fresh mask under a challenge that is never zero |
| a comparison with something that is no row of the table | every padded list names row 0, and no window passes its end, in a sort, a sift or a thinning |
| the number of marks in a thinning | exact for any data, also when the plan's bound is false |
| the seeds | a salt leaves a party only by repair, to its other holder. No circuit is renumbered, so a shuffle's name fixes its key |
| an opening before a checkpoint's lineage is verified | a checkpoint is written only once settled, and is matched by id |

Also: another researcher's ticket opens nothing; an old snapshot needs the researcher's signature; the spool never uses a key stream twice; a gate's
masks are numbered by the program and placed by line, whatever the tiles; a received plane is used in place only if it has no spare bits; and no
recycled or unwritten memory is sent.

### Guards that no test watched

Each of these could have been lost with every answer still right. They have tests now.

- No 16 bytes of an attempt's gates and proofs are sent twice, when all of them are masks.
- The spare bits of a gate's message, which no proof covers, are dropped.
- A shuffle's order changes with its key, its chunk and each seed.
- On real workers a pass follows from the job and from its own share's salt. The tests' three salts had all been zero.

Then we broke twelve guards of the protocol, one at a time, and ran its tests. Four were caught by older tests. Three (a tile's masks, and coins used twice in two
ways) were caught only by the first test above. **Five passed every test**, all in a shuffle's move: one mask for all moves, the weights released early, no pads,
pads that ignore a partner's lies, and no mask on the witness's vector. Three more tests now catch all five.

Not read: the SIMD backends, and the planner's new rules. Not measured: whether a mover's timing tells the witness anything about its pass.

## A fourth reading

It covered what had been built since: the [chained commit](chained-commit.md), changes of the schema, the restoring of the audit log, undoing a sort, the procedures for
keys, and the bit that blocks open. The reader had written none of it. [The disclosure policy](policy-attack.md) has an entry of its own. Nothing was found in the MPC.
All that follows is by reading, unless it says that it was run.

### Found

| | severity | how |
| --- | --- | --- |
| A party that had lost its keys believed any network file | high; run | `party init --lost-from` took a file in which party 0 had made up all three entries. The next file then needed no confirmation, and gave settings that name a false party 2 |
| An abandoned draft could be completed later | medium; run | Party 0 drafted version 4294967295, and held back its own signature. After version 2 it signed, and the old draft was put in force without a word. No file can follow that one, so no root could have been retired |
| A revocation during a change of root missed old profiles | medium | The new root signs it. A client that knows only the old root ignores it, while all parties still list the old one |
| One party made two witnesses of an invented query | medium | A new network counts as one after a loss until a pass succeeds, which the cheat prevents. One honest party copies the invention, and the other took that copy for a second witness. Mended in `d9177f3` |
| One party stalled the restoring of the audit log | medium | It served millions of empty pages slowly, and the honest party's entries waited for that. Mended in `d9177f3` |
| One party fills another's audit log | medium | While it keeps the passes failing, each takes 256 MB of invented queries on its word alone |
| The false witness chooses a restored query's study | low | The account with more bits wins. The other honest party still enforces the budget |
| `log resolve` without receipts can drop both sides | low | It takes a restored rival entry, and a cheat who shows each honest party the other's log. Each is then outvoted |
| The second copy of an entry gives way too early | low | A restored catalog with a rival entry has the copy deleted before any peer is asked |
| A retired root is checked only when a client dials | low | An upload that is under way goes on |
| `tune` publishes an exact percentage | low | It has no noise, and a hospital can force a new tuning. That is one bit for each, at a threshold that is hard to aim at |

Most of these have one cause. A rule checks that a thing is *consistent* or *newer*, where it should check that this party has seen it for itself.

### Attacked, and held

| the log | |
| --- | --- |
| a false length, to make an honest party recover and take entries from anybody | it still hears the other honest party first, and every entry needs all three signatures |
| a rival entry for a party that restarts during another's round | its question voids that round |
| entries with false numbers, or a question past the end | an alarm, or an empty answer |
| a catalog that goes back; a write whose reply is lost; two terms with one count | the revision's writer and nonce tell them apart |

| the schema | |
| --- | --- |
| a proposer that names a schema of its own, or a false record of one | each party works out the only two that it will sign, and records go by digest |
| hospital 33 uploads under a version with 18, so that its number wraps round to 1 | the check asks whether that version's domain has the number |
| an old batch, to get round a new `CHECK` | such a check must hold where the new columns are NULL |
| a shuffle whose seeds a hospital knows | a merge shuffles only with no batch. A withdrawal or a new merge reads batches, and a worker refuses them seeds in any case |

| undoing a sort | |
| --- | --- |
| one permutation for the sort and for its undoing | a shuffle is named after its key's wires, and the numbers are other wires |
| numbers that repeat, so that the opening tells something | they are a permutation for all data, since added rows sort last. To change one takes a false gate, which is caught before any opening |
| a retry; the spare places of a slot | the same seeds open the same numbers; a spare place repeats a number that is open already |

| keys | |
| --- | --- |
| a root beside another party's; one holder in two places; a revocation in another's name | refused |
| a flood of revocations, to crowd out a true one | the limit is for each signer |
| a revoked worker, dialled or already connected | checked at the handshake and at each message |
| borrowing the third share | a party lends only the share that it has in common with the asker |

| the bit of the blocks | |
| --- | --- |
| many tries, for many draws of the noise | the job is named after the snapshot alone |
| learning a no, and breaking off | whatever follows a snapshot that is due, but a packing, ends the declaration |
| endless tests, by merging anew | the bound of `d / s` is for any number of them. We worked it through again |
| the coins come from a public pool | each party lacks one of the three passes, and nothing of the pool is opened |

The bound counts all blocks in which two worlds differ. On the smallest network, a record of a thousand rows is not hidden by it.

Not tried: any of the attacks on the log or on the audit log with a running cheat. The model's corrupt party shows only true logs, and never lies about a length.
