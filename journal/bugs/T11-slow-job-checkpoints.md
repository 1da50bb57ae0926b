# T11: a test expected no checkpoints of a job that had run for long

**How it showed.** At a load of over 300, `answers_and_bytes_are_the_same_in_memory_and_through_checkpoints` found checkpoints with ample memory.

**Cause.** By reading: any job checkpoints once it has run for ten seconds, and the test did not allow for that.

**Fix.** It demands that there are none only of a job that took less. Answers and bytes are compared in every case.

**Cost.** None.
