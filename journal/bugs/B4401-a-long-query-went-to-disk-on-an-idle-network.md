# B4401. A long query went to disk on an idle network

- **Found by** a model's measurements of sorts.
- **How it showed.** A sort took half as long again if a cheap query had run in the last five minutes, and wrote gigabytes of checkpoints.
- **Cause.** The cheap query made it *long*, and a long query had a third of a worker's memory for its outputs. If they needed more, all of them went to the store.
- **Fix.** A job's kind follows from its own cost. Memory is kept free only while queries really overlap ([the lane](../the-lane.md)).
- **Test.** `a_long_query_after_cheap_ones_has_all_the_memory_and_writes_nothing`.
