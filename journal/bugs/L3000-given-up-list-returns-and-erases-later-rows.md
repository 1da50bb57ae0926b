# L3000. A list of patients that was given up comes back at a restart, and erases later acknowledged rows

- **Promises:** P200, P214 (a list leaves all later rows alone), P37 (after exit 3 it is safe to repeat the call).
- **Takes:** write errors at one party's store until a merge is given up; then any restart of party 0's coordinator within an hour; and rows of a listed patient that are sent in between.
- **Seen:** `withdraw --patients out.csv`, as in hospitals.md, exits 3. The store is mended, and the same command exits 0 (snapshot 2). `tuesday`, with new rows of that patient, exits 0 (snapshot 4), and a query counts them.
  Party 0's coordinator restarts. With no client running, the first list goes in (snapshot 5), and the patient's 2 rows become 0. `batches` shows two lists, of which the hospital was never told the second's name.
  By reading, `tuesday` is then rewritten at once, so the rows are gone for good.
- **Causes:**
  1. `Intake::fail` (`coordinator/src/ledger/intake.rs:295`, from `give_up` in `proposer.rs`) marks the change as failed in memory only. Its `passed/` cell stays in the catalog, and the followers keep it as passed.
     Later changes overtake it. The next coordinator's `Waiting::resume` (`intake.rs:127`) makes it `Passed` again, and merges it with the latest turn.
  2. `trefoil/src/hospital/mod.rs:239` draws a new name on each run, so the repeat does not settle the first try. The error says "keep the batch's name", and gives none.
- **Not S2006:** there a change that is still pending is overtaken. Here it has *failed* and was repeated with exit 0, so a fix that only waits for pending changes misses it.
- **Elsewhere (by reading):** a given-up `--update`, `--delete`, `--replaces` or `withdraw --batch` that is not repeated comes back in the same way, after later changes.
- **Fix:** delete the `passed/` cell when a change fails. And no party should merge a change that nobody is asking for once a later change of that hospital is in the log. Keep a list's drawn name in the work folder until the call ends, and print it on exit 3.
- **Script:** the `.py` beside this (needs `chattr`). `--control` (with `--name`) and `--no-restart` pass.

Open. Found by a model's test of the core. Its script is not in this repository.
