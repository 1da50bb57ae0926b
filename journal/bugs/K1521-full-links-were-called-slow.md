# K1521. Full links were called slow, and their workers left out

**How it showed.** On separate machines with no fault, 16 workers a party could not load 75 million rows. In four minutes the workers called a link slow 1,749 times, and the merge failed: one task had used up its 32 tries.

**Cause.** A probe waits in the same queue as the merge's own bytes. The scheduler left out one end of each such link, which threw away its attempts and moved the queue to other links.
One machine has no such queues, so no test had shown it.

**Fix.** Invariant: delay that the network's own work causes says nothing of a link. A worker with work reports whether its machine moves over 10 MB/s. While any does, its party's workers time no probe on a link that was sound.
A dead link is found as before. A narrow one holds the work up, and is found when the bytes stop. The same load then called no link slow, and no attempt failed.

| not taken | why |
| --- | --- |
| judge by the least delay | a queue can stand for longer than the twelve probes |
| each worker goes by its own traffic | an idle one then blames the busy one that it probes |
| both ends must agree | a filter on one port shows at one end only |

**Left.** A link that turns slow while others stay busy is not named until a lull. Its tasks are late, and are tried elsewhere.

**Test.** `full_links_are_not_slow_but_dead_ones_and_those_that_hold_the_work_up_are_found`.
