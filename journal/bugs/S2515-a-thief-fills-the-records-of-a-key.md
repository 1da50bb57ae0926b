# S2515. A key's thief could fill its holder's records

**Found by** a model's review of records.

**How it showed.** It was found by reading: a stolen key could make the 10,000 records that its holder might have, and revoking it freed none. The holder could then take no lease, or withdraw no study.

**Cause.** `has_room_for` in `records/src/set.rs` counted by holder, and not by key.

**Fix.** Each key of a holder has room of its own, so the key that replaces a stolen one starts afresh. Records stay bounded, since a key counts only if two parties have certified it.
The count is made from the stored proposals, which already name their keys.

**Not changed.** The review also listed weaknesses that [security.md](../../docs/security.md) states: a stolen hospital key and `totals`, no quota for a hospital, a node's memory, and stores that are neither encrypted nor refreshed. Each needs a new feature.

**Test.** `a_thief_takes_no_room_from_the_next_key` in `records/src/set.rs`.
