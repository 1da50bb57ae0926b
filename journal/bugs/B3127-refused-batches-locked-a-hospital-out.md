# B3127. Refused batches locked a hospital out

**Found by** a model's test of hospitals' tools.

**How it showed.** After 64 batches with repeated keys, each upload and list exited 3 for too many uploads.

**Cause.** The intake remembers an ended try for an hour, and counted it as under way.

**Fix.** Ended tries have a limit of their own, past which the oldest is forgotten.

**Test.** `batches_that_are_refused_for_a_key_leave_room_for_others` in `trefoil/tests/repeats.rs`.
