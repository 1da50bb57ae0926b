# Going round a dead link

**The problem.** Every fault that we had tested took a whole node away. With one link cut between two workers of a party, the
network answered nothing for 109 s of a cut of 90, while `status` said ready. Both workers still sent heartbeats, a fetch waited
300 s, and a task was doubled only once. A coordinator that reached its etcd and nobody else kept its term for ever.

## Finding the link

| option | why not |
| --- | --- |
| timeouts on fetches and gates | A reader asks before its input exists, so a long wait is normal. No timeout is both safe and under 5 s |
| the scheduler infers links from late tasks | A late task names three workers and all its inputs' holders. It takes many to find one link, and `status` learns nothing |
| echoes on a standing connection | They measure the far process too. On a busy machine that looks like a dead link, and leaving a busy worker out makes the rest busier |
| **a TCP connection to the work's own port, reset at once** | chosen |

The kernel answers a SYN however busy the process is, and a paused process is already found by its missing heartbeats. A lost SYN
costs a second, so loss shows as delay, and one rule covers both: slow is twice the best link into the same party, and 50 ms more. That
needs something to compare with, so each worker knows all the others, from their own coordinators. To probe them all four times a
second would be 360,000 connections a second among 300 workers. So a worker probes the links in use, one more in turn, and all
links into a party only while one of them is in doubt: 4 a second when idle, and 128 at most.

What it cannot see: a link that passes small packets and not large ones, or only the connections that exist already. Those are left to
TCP's user timeout and to the doubling of late tasks. A link held to 64 kbit/s was not named, and cost a gap of up to 6 s. A probe with a payload would see it, but
would measure the far process too.

## Going round it

Placement could avoid just the bad pair. But an attempt reads from any worker of its party, so a dead link inside a party rules out
most placements at either end, and chunks have homes. **We leave one end out of the fleet**, as if it had died. The scheduler then needs no new
recovery code, and the hook is three lines. It costs a worker for as long as the link is down: half of a party of two, 1% of a party of 100.
Slow links are gone round only while each party keeps half of its workers, since many slow links mean a busy network.

## A coordinator's links

We could relay through the third party, end to end under TLS. That mends one kind of link. **A standby that probes the same things,
and takes over if it reaches more**, mends them all: to another party, the store, the workers, or from everybody. The holder writes what it reaches into
its pulse, so the two need no link between them. If the fault is the other party's, the standby sees it too, and stays. A takeover
that cures nothing doubles the next one's patience. The price is that a party with no standby cannot go round these links.

A holder that has lost its catalog cannot learn from it that it has been replaced, and clients went on finding it. We first meant it to stop
listening after 1.5 s. But an election inside etcd takes that long, and would then have ended every running query. So it stays until it hears of
a successor, at its party's other addresses or from another party.

A dead link to one member of etcd cost 2 s, more than the election's timeout. Now the next member is asked too after 300 ms. A write can
therefore arrive twice or late, which is harmless only because each expects the revision that it replaces.

## Ready

`status` exited 0 in seven kinds of total outage, because it added up opinions. Now it has work done: one gate on one chunk of each
timeline, through the scheduler and three workers, and a write to each store and catalog. We chose that over `SELECT COUNT(*)`, which anybody
enrolled could have used to keep the workers scanning, and which would need the policy and the audit log. So the planner is not
tested by it. It runs only when somebody looks, so the tests that compare all traffic see none of it.

**Wrong guesses.** The first version gave back a test that had ended a quarter of a second before, and two of the new tests caught
it saying ready after a cut. And the first rehearsal lost a whole timeline at all three parties with no fault at all: SeaweedFS's parts find
each other by sockets in /tmp, named by their ports, so the three stores were one. The new check that a write is listed at once is what pointed there.

We also thought that a kernel's answer made the probes immune to load. But the *asker* can be busy: behind the 10,000 reads of a large withdrawal,
a worker's probes waited so long in its own runtime that it called every link dead, and broke off 19 attempts. They now have a thread of their own.

[journal/fault-runs.md](fault-runs.md) has the figures.

## Two coordinators that each gave way to the other

A coordinator that cannot renew its term stops if it hears that another is in charge. The test of a takeover failed once, beside a large load on the
same disk, and passed 24 times alone. Locking the catalog for 3.5 s just after a takeover brought about the same failure: the new coordinator took the last
pings of its predecessor for those of a successor, and the party was left with none. A ping now says for how long its sender has been in charge, and only
a younger term counts.
