# K1481 (open). A merge of several jobs begins again after a restart

**How it shows.** Under `scripts/promises/run --corrections` on a busy machine, uploads took 124 to 141 s, against the promised 120 (P35). Seeds 14822 to 14825 ([the runs](../review-of-corrections-and-sets.md#the-outside-check)).

**Cause.** A coordinator knows a finished part only in memory. When any restarts or drains, the merge begins again from its first job, and that try often fails too, since the parties then hold different parts.
Corrections make merges of several jobs common. No row is lost.

**Test.** None yet.
