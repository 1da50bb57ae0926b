# T12: the fault suite knew no snapshot that changes nothing

**How it showed.** It reported `Kept` broken when a released snapshot 12 could not be kept again. Snapshot 13 had been read by then, so the refusal was right.

**Cause.** 13 was an empty entry, made to free shares, and the check took a snapshot for replaced only by an upload or a withdrawal.

**Fix.** It is replaced too if the next one has the same batches, and a later one has a new batch. The record that failed passes with that.

**Cost.** The check cannot tell when such an entry was made, so it would miss a false refusal just before one.
