# T4880. A test raced the collector's own census

- **Found by** a run of CI, in `a_store_of_many_batches_is_swept_by_the_log_and_searched_afresh_for_an_erasure`. It passed 30 calm runs, and failed 2 of 48 when all ran at once on eight cores.
- **Cause.** The test took a census by hand, to put the next one off by an hour. A sweep that asked for its own census meanwhile took it afterwards, and found the folder that only the erasure's search should find. The product was right.
- **Fix.** The many folders are there before the coordinator starts, and the test waits for the collector's first census. Its assertions are unchanged, and it then passed 192 runs of that kind.
