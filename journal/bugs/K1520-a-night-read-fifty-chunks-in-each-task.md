# K1520. A large night read fifty stored chunks in each task

**How it showed.** No night had ever finished at a billion rows: the workers ran out of memory. Counted, one stage had 2,048 tasks of 4,349 MB each, and would have read 6 TB from the store for a timeline of 74 GB.
It is there at 250 million rows, and not at 75.

**Cause.** A task of a pass on columns takes a little of many chunks, and a stored plane can only be read whole. So stored rows were copied out before the first pass, but only the columns that it needs.
A large merge has three passes, and the second took all other columns straight from the store.

**Fix.** They are copied out before every such pass. That stage's tasks take 179 MB, and the night writes 62 GB more of checkpoints. Merges of two passes are as they were.

**Test.** `a_merge_of_three_passes_reads_few_stored_chunks_in_each_task`.
