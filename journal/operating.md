# Which party is slow, and stopping a node

**Who is slow?** The three workers of an attempt end together, so its time blames all three. The scheduler's slowness compares
workers inside a party, and cannot see a party that is slow as a whole. But all three do the same work. So each worker times its gates
less its waits for peers, over the plan's estimate, and that ratio can be compared across parties. With one party's workers held to one
shared core for 25 s, on an overloaded machine, the ratios were 19, **49** and 22, and `status` named that party. Before, they were 11, 13
and 12. It leaves out the proofs' own threads. Links, stores and catalogs are timed by one small question a second, so a link that
is narrow but not long does not show.

**Readiness** does not include the other parties. If it did, one party's outage would stall the others' rolling upgrades. A standby
counts as ready for the same reason, so each coordinator needs a Service of its own.

**A drain** adds little, since a crash already costs no answer. A worker sets one flag, by which the scheduler passes it over. A
coordinator could refuse new queries, or hold them back, but the first fails them and the second fails them at the other two parties
after 15 s. So it takes them, waits only for those that it had, and resigns; its successor picks up the rest from the workers. Under
systemd, twelve nodes were restarted in turn under 169 small queries, and none failed. A worker's restart took 0.35 s. A coordinator's took
2.1 s, most likely because it waited for each query to be let go of, and not just to end; it now waits for the end.

`trefoil drain` sends a signal. A page for it on the monitoring port would let whoever can read metrics stop the party.

**HTTP** is 60 lines on `httparse`. There are three fixed pages and no bodies, and a server library would have been the largest piece of
code that a stranger can reach.

**Versions** were already compared. A binary of protocol 2 against a network of protocol 3 now reads "party 0 speaks protocol version 3,
and hospital 1 version 2; hospital 1 must upgrade trefoil". The number is still raised by hand. If that is forgotten when a circuit
changes, the parties' plans differ, and the client reports it as tampering.
