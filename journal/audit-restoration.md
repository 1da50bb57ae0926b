# Restoring the audit log

**Problem.** Each party kept its own hash chain in its catalog, and nothing restored it. After each party in turn was rebuilt, 1,600
answered queries were in no log, and `trefoil audit` reported tampering for good. The log also grew in etcd, which is full at 2 GB.

**Options.** None was timed; the choice is about what can go wrong.

1. *Each party mirrors the other two chains, byte for byte.* A restored chain is then the old one, and an auditor's saved heads stay valid.
   But a party that restores from one mirror while a longer one is out of reach forks its own chain, so it would have to wait for both
   before it answers any query. Records would need signatures too, and storage triples.
2. *One log, agreed like the snapshots.* Every query would wait for a three-party commit.
3. *Copy the missing queries onto the end of one's own chain.* Nothing waits, and no chain is rewritten. Chosen.

**What follows from it.** The three logs already hold the same questions, signed by their researchers, so a copy needs no new trust in the
text. It does need trust in the name: a certificate is good at one party only, so a corrupt party can invent a key and call it Ada's.

- Our first rule was that both other parties must have a query. That loses it if a second party is rebuilt before the first has caught
  up. So a party that *knows* that it has lost records (an empty catalog, or a missing page) takes one witness, says so in the copy, and holds
  it against nobody's quota.
- Saved heads cannot vouch for a chain that was begun again, and a cheat can pretend to have been rebuilt. So the auditor's file now also
  lists the answered queries (32 bytes each). A break in a chain is a note if restored records follow it; a missing query is always a finding.
- Full pages move to the object store, so the catalog holds at most 64 records. The move runs apart from the writing, since every answer
  waits for the latter.
- Texts are logged before they are compiled, which let one researcher write 500 MB a day. There is now a daily quota of 32 MiB of text.

**A wrong guess.** Queries that had not ended were left for the next pass, in case they were still on their way to this party. A test that
rebuilt all three parties within two seconds lost 4 of 30 queries that way. After a loss they are now copied at once; a duplicate does no harm.

**A second wrong guess: that a party knows when it has lost records.** An *old* catalog looks sound. In a check under load, each party in turn came back
with an old disk, and 4 of 131 answered queries were then in no log: each party had put off the newest queries, and had asked for two witnesses. Now a
coordinator's first pass always counts as one after a loss.

**What an attack on it found**, by reading. The first three are mended.

- A corrupt party could make two witnesses of itself: one honest party took its word after a loss, and the other then read that copy. A copy
  with one witness no longer counts as a witness.
- It could serve empty pages slowly for ever, and so keep the honest party's entries from being used. Each party's log now has a deadline.
- Of two accounts the earlier time was taken, so it could date a query out of the day's budget. Now the later one is.
- It can still fill the log of a party that has lost records with invented queries, marked as its word alone, and name the wrong study for a lost
  query. A limit on the first would lose real entries when two parties lose long logs together, so we left it.
