# Floods, tries, new root keys, and weighted sums

Four of the weaknesses that [the first review](security-review.md) left. All were known by reading, not from an incident.

## Floods

**Problem.** A coordinator stopped accepting while 1,024 handshakes were under way, and a worker turned new connections away. A
stranger needed only to keep that many open. At a worker, one byte every five seconds kept a place for ever.

| option | |
| --- | --- |
| a shorter timeout | the attacker opens connections faster; slow honest links suffer |
| a limit for each address | a party's hundred workers, or a university's researchers, may be behind one |
| drop the oldest | a fast flood pushes out honest handshakes before they end |
| **drop the oldest of the address that has most** | chosen: costs nothing until it is full, and then a flood pushes out its own |

Enrolled clients had no bounds either. One hospital could have 65,536 calls in progress on each of any number of connections, and
one researcher could take every thread that compiles. Each now has limits of their own, listed in docs/security.md. A client that
is over its limit is hung up on and not refused, so that it tries again. Warnings about refused connections are limited to one a
second, or a stranger could fill the disk.

## The count of tries

**Problem.** The bound of 2^-40 was for one opening of one job. A corrupt party can cut the client's connection, or report another
snapshot, or as proposer begin a merge under a new nonce, and each time the count began again.

| option | |
| --- | --- |
| remember the count by job | the cheat changes the job's name |
| count all attempts, by query | a large merge has many honest attempts, and two tries of it could use up the allowance |
| count by researcher, for a day | cancelled and hedged attempts on a busy day could lock an honest researcher out |
| **count the attempts that do not settle, by what was asked for** | chosen |

A try at a false proof that fails never settles at the verifier. So settled attempts need not be counted at all. The name is the
half of the nonce that a client keeps when it submits afresh; for a check it is the batch, and for a merge the parent snapshot.
Writing every count to the catalog would put a write into each query, so only counts of 4,096 and more are written, rounded up.

## New root keys

A party's entry in the network file may list earlier roots and signing keys beside the present ones. The alternative was for the old
root to certify the new. That needs no new network file, but then a stolen root can name its own successor, and the other parties
have no say. Earlier signing keys stay for ever: a party that is rebuilt checks every entry of the log. `real_network.rs` replaces a
root while it asks a query after every restart.

## Weighted sums

`SUM(CASE WHEN <the person> THEN 1000000 * charge ELSE charge END)` has many patients behind it, and shows one person's charge. **It
is not mended.** We considered two rules, on paper, and took neither.

- *Count the patients of each branch of a `CASE`.* It withholds honest queries, such as one that caps a stay at 30 days when few are
  longer. And arithmetic does the same as the `CASE`.
- *Withhold a sum that one patient dominates*, as statistical offices do. It needs a sum for each patient and a maximum in every
  cell. And the attacker needs no large weight: `SUM(charge)` beside `SUM(charge) FILTER (WHERE NOT <the person>)` gives the same value.

Weighting is a subtraction of two honest answers, and no rule on one exact answer can stop that. It takes noise, which the design
rules out, or somebody who reads the audit log.
