# Certified records

## The problem

Holds, withdrawn studies, tickets and the audit each reconciled three parties in a way of their own, and had 66 bugs between them. Each party wrote its own
version of an event. After a loss it had to decide whom to believe, by a client's key that might have been revoked since, and by a client's clock.
Holds alone had six stores, and each fix brought the next bug: L141, L300, L342, L720, L721, L722.

## The choice

All three parties are needed for these calls anyway, so they sign before the event counts ([crates/records/README.md](../crates/records/README.md)). A party that has lost a record
then needs one witness, since the certificate has its own signature. It costs a `keep` three round trips in place of two.

| option | why not |
| --- | --- |
| go on with stamps, and let the client ask the parties for theirs | fixes L722 and not L342, in which the key is revoked; the six stores stay |
| put these events in the snapshot log | it orders through party 0, stops during any recovery, and can fork. These events commute |
| a certificate for endings too | one party could keep a study alive by not voting |
| a time in each vote, and terms from their median | a party that votes again, after a loss or with a new key, would move the term. The client signs the term, from the median of three clocks, and each party checks it |
| a daily seal that covers retired keys | a second kind of certificate. Each party simply votes again for its own records, which are few |
| convert the old cells once, and delete them | a backup from before the upgrade would need the conversion anyway. Reading them at each start is the same code, with no state of its own |

## Wrong guesses

- "Take any record with three valid votes." With retired keys counted, a liar who has collected both others' old keys makes certificates alone. With them not counted, a change of keys voids every
  certificate. Hence the rule that votes must *convince*.
- Inherited leases have the same id everywhere only if they are equal, but each party had set the term by its own clock. So a party votes for any term up to its own, and the shortest gets the certificate.
- The first rule for those votes compared every inherited lease with every other. That was L721 again, with 4,096 claims from a liar.
- A release named at most 64 leases from each party, and would have exited 0 with more left. It now repeats.

## Room

Four kept snapshots for a whole network were too few for 200 researchers. The bound is now the room that their timelines take, counted once where snapshots share them.

## Queries

The offer is the vote and the confirmation the certificate. That fixed S1050 and L1051. A true charge now needs no room when it is copied, so four daily rooms for each witness became one, and no researcher is
refused because a room is full. Countersigning no longer follows revocations, nor waits for a megabyte to gather.

The plan was to put queries into the set of records too, with daily seals, and to freeze the hash chains. That was not built. A text can have a megabyte, so the set would need pages and an archive, which is what the
chains are. And the frozen chains would keep their reader, their checks and their restoration (L120), so there would have been two mechanisms and more code.

## Tickets

A discard is an ending. Unlike leases, discards can be many, and each record is a file that every start reads. So they are forgotten once their tickets must have expired.

A ticket itself stays each party's own state, since it says which shares that party has stored. A steward's release and a fetch stay in the audit log, which must have them for ever. Losing a release fails safe: the result waits again.

## Size

The goal was 60% of the code. Without tests, the leases, studies, tickets, budgets and audit had 5,965 lines, and have about 5,950. The audit is 2,530 of them.
Counted again later, they have 6,579, or 110%: the audit 2,661 (2,545 before), tickets 1,037 (803), and the rest 2,881 (2,617). That is all lines before each file's tests, in
`client/src/{audit,retention}`, `protocol/src/{audit,retention}`, `store/src/{audit_tail,mirrored}`, `records/src`, and the coordinator's `audit`, `records`, `legacy`, `ledger/{retained,leases}` and `query/{detached,retention,stewards}`,
without the files of upgrades and saved tables. **The goal is missed.** The audit and the tickets were never moved onto these records, and have more lines by themselves than the goal allows.

So the gain is one rule and one store in place of eight stores with a rule each, and not length.
