# B6160. Each task that shuffled read all its job's salts from the store

- **Found by** a model, in the traffic of [a run on separate machines](../separate-machines.md).
- **How it showed.** In the hour, a third of what a worker's link carried was SeaweedFS's. Its gateway fetched 16 times the bytes that the worker asked for. The two machines that held the first chunks were full while the others idled.
- **Cause.** A shuffle's seeds come from the salts of the first chunk of every dataset. `seeds::of_job` read those headers for every attempt, after its inputs had come. That is about 40 requests, and SeaweedFS moves 4 MiB for each. In a folder it cost nothing that showed.
- **Fix.** A worker keeps the headers that it has read, but for those of batches (`worker/src/headers.rs`). A read of planes from S3 also keeps the rest of their blocks, while the cache has free room.
- **Tests.** `a_timeline_s_header_is_read_once_until_it_is_replaced_and_a_batch_s_each_time` and `a_read_from_s3_keeps_the_rest_of_its_block_if_there_is_room`.
