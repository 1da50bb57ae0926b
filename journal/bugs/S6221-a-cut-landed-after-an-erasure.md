# S6221. A slow write of a cut landed after its query had ended, and after an erasure

- **Found by** a model that tested the new cuts, which had caused it.
- **How it showed.** One party's S3 server was slow to store an output that it had received. The query answered, `withdraw --wait` exited 0, and the output then appeared in the store until the next periodic sweep.
- **Cause.** No task waits for a cut's writes, and nobody can tell when a server will have carried out a request that it has not answered.
- **First fix.** The erasure waited for each save to end. A request times out after 30 s, so a delay of 40 s still showed the bug.
- **Fix.** On S3, [what a node writes is encrypted](../late-writes.md) under a key that the erasure deletes. A checkpoint that comes late has no record with its key, and is swept within half a minute.
- **Test.** `no_write_to_s3_outlasts_an_erasure_however_late_the_server_is`. It fails if the permit is not checked, and if a key that was sent twice is used.
