# X5250. Two expensive queries and a long one waited for each other on idle workers

- **Found by** a model that tested 295a1301 at its limits.
- **How it showed.** Two queries each needed more than the lane's part of the memory. With one cheap and one long query, the workers stood idle until two of them exited 3, or for good beside a trickle of cheap queries.
- **Cause.** A query that had begun in a lull stopped half way when the lull ended. The oldest query could not begin beside its promise, and kept long queries out. A long query that only waited counted as contention, so no lull came again.
- **Fix.** The lull applies only before admission, so a job that has begun waits only for room that running jobs hold. Jobs that all wait are no contention. A short query keeps its reserve, but a long one can now wait for the room of a huge query that began in a lull.
- **Test.** `scheduler/src/simulation/liveness.rs`. Every step of every simulated world now asserts that idle workers and an open job mean a placement or a known timer. Before the fix, that failed the case above and three of the storm's four parts.
