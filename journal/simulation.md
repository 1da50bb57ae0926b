# Whole networks in simulated time

**The problem.** The fault suite runs real processes, so a seed fixes its faults and not their timing. A run takes minutes, and a failure that
needs a fault within ten milliseconds of a commit is seldom met, and never met twice. Only the scheduler ran in a simulation.

## Where to cut

| option | |
| --- | --- |
| a clock, a network and a store as traits, passed to the coordinator | The textbook way, and what we set out to do. About a hundred places read a clock or open a socket, and every later change would have to keep to the traits |
| tokio's paused clock, with turmoil or madsim | They simulate tasks. An attempt is a thread that blocks on sockets and on its proofs' threads, so the workers would have been stand-ins, and promises 3 and 4 would have been checked on those |
| Shadow, or Hermit | They cut at the system call, as we do, but neither is in the registries that we build from |
| **replace three dozen functions of the C library, at link time** | chosen |

So the coordinator does get its clock, network and storage from outside, and so does everything else, with no line changed. The price is about
1,500 lines that imitate Linux, some of them `unsafe`, in a crate that is never shipped. The store and the catalog are small servers on simulated hosts, so the real
S3 and etcd clients run too, with their timeouts and their retries. That mattered: one of the four bugs was inside the S3 client.

Two things in the shipped code did change. `random_bytes` and new keys came from a generator that gathers its own entropy, and now come from the
operating system, as the comment had always said. And the command's `main` became a function that takes its arguments.

**Replay** needs more than a clock and a seed. Hash tables are seeded by addresses, so those are fixed. A thread that ends frees memory while the next
one runs, so the next waits until it has gone. The number of processors changes how many threads a library starts, so a run is given one.

**The cost** is 15 to 20 processor seconds for a run of about a simulated minute. We had expected the changes of thread to be most of it. The
kernel is 18%; the rest is real work, spread thinly over building circuits, three times each, and running them. A larger cache of freed blocks
in the allocator, meant to save a fifth, made a run four times slower.

## What it found

The fault suite had passed on this code many times.

| met in | what | the mend |
| --- | --- | --- |
| the 11th run | **An upload hung for ever.** Party 0 gave its receipt, and came back with old disks before the others had heard of that snapshot. The hospital had party 0's word and did not ask it again, so nobody proposed the batch | A party is asked again until all three have given receipts |
| 1 of 306 | **A worker panicked on an object that was cut short in S3.** S3 shortens a range at the end of an object, where a file gives an error, and the library then split what it had got at the wrong places | The length is checked, and the object is repaired like any other |
| 3 of 620 | **A detached query was lost with no disk lost.** Two parties had stored their shares and the third had not, when all restarted. The third could not run the job again alone | The query is unfinished at each party until all three have stored one outcome |
| 1 of 10,130 | **An audit log stayed without answered queries.** They were logged while the clocks were two days behind, and a party with an old catalog looked back only an hour | A coordinator's first comparison goes back a week. That is a tolerance and no cure: going by the other logs' record numbers would need no clock |

For the detached query, a longer wait would not have done, since the two had restarted too. Two parties' shares would open the result, but nothing would
check two of the three shares.

**Planted bugs.** Ten of twelve were caught by the first eight seeds. The one that needs two catalogs lost in turn took 137 seeds, with a
quarter of all faults being losses. So a seed now draws that share too, and a quarter of the runs have little else.

## Narrow links

A probe with a payload had been ruled out, since an echo would measure the far process. But nobody has to echo it. The payload fits the far socket's
buffer, a lingering `close` returns when the far kernel has acknowledged it, and it is the beginning of a TLS handshake, so the listener waits for the rest and
logs nothing. The kernel's own rate estimate for the gates' connections would have cost no traffic, but says nothing of an idle link, and needs `unsafe`.

## A query that is charged twice

The parties admit it on different snapshots, and the client sends it afresh. We could have charged once for each text and snapshot, but the party that
was behind sees two snapshots, and a second run of a text can break ties in another way. Or once for each series of sendings, which the client names, so it
could have had many answers for one charge. **The charge is taken back if no task ever reached this party's workers**, which needs nobody's word. In the
test, 71 queries were sent 87 times, and charged 71 times.

## The audit log's end

Old pages are deleted only after a record that has their last digest, so the chain stays checkable and the auditor is told. The auditor's own list of answered
queries had no dates, and would have reported every expiry as a loss. A coordinator whose clock jumped ten years would have emptied its log, so
it goes by the earlier of its own time and the newest query in another party's log.

## A run that ended without a word

One run left no verdict, and its seed passed when replayed. A panic and an error both write one, and no simulated code calls `exit`, so a signal had ended it. Since the replay
passed, the signal probably came from outside, on a machine that was overloaded. That is not proved: the exit status was thrown away. It is printed now.
