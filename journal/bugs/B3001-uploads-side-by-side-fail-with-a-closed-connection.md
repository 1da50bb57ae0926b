# B3001. A hospital's uploads side by side exit 3 with "the connection was closed", with no fault (minor)

- **Promises:** P88 (overload costs only waiting), P37. **Takes:** plain use, such as a backfill of 70 months with `&`.
- **Seen:** 33 of 70 uploads of 20 rows exit 3, and in another run 67 of 100. With 20 at a time all pass. Repeats go in, and the count is right. The cores were busy with other runs.
- **Cause (by reading):** a hospital gets 64 connections at each party (`wire/src/limits.rs:17`), and an upload uses several. Beyond that the node hangs up with no reason (`wire/src/endpoint.rs:341`), and `persist` gives up after 15 s (`client/src/persist.rs`).
  Only the coordinator's README names the limit. hospitals.md and guarantees.md do not, and the message points at the network.
- **Fix:** refuse "for now" with a reason that says "too many", and have the client wait on that reason.
- **Script:** the `.py` beside this. It passes on a refusal that says "too many".

Open. Found by a model's test of the core. Its script is not in this repository.
