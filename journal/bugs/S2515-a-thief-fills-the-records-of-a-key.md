# S2515 (open). A key's thief can fill its holder's records

**Found by** a model's review of records.

**How it showed.** It was found by reading: a stolen key can make the 10,000 records that its holder may have, and revoking it frees none.

**Cause.** `has_room_for` in `records/src/set.rs` counts by holder, and not by key.

**Why it is open.** No fix has been tried. The smaller holes that were reported with it have not been reproduced.

**Test.** None.
