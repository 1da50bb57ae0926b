# S6221 (open in part). A slow write of a cut landed after its query had ended, and after an erasure

- **Found by** a model that tested the new cuts, which had caused it.
- **How it showed.** One party's S3 server was slow to store an output that it had received. The query answered, `withdraw --wait` exited 0, and the output then appeared in the store until the next periodic sweep.
- **Cause.** No task waits for a cut's writes. The coordinator forgot a write with its attempt, which the scheduler drops at a job's end. The worker broke the request off and reported at once, while the server went on.
- **Fix.** A worker sees a write that has begun to its end. The coordinator keeps each order to save until the worker has answered or gone. An erasure is not confirmed while one of an ended job is open.
- **Left.** A store that finishes a write after the request has timed out, which takes 30 s, still gets the file after the erasure. It stays until the next periodic sweep. The tester's script, with a delay of 40 s, still shows that, and it has no test here. A write whose worker is gone is [S5504](S5504-a-paused-worker-writes-after-an-erasure.md).
- **Test.** `a_save_is_awaited_though_its_attempt_is_dropped_and_its_job_has_ended`.
