# B6401. A Ctrl-C at the start of a statement was heard only once that had ended

- **Found by** a model, when the test of a terminal hung in one of 20 runs under load.
- **How it showed.** That test pressed Ctrl-C at the first "Planning", which could be that of `BEGIN`. Once it waited for the query's own, it hung in half of its runs: the query went on waiting for its worker.
- **Cause.** A script listened for Ctrl-C between its statements, and each statement listened anew, after it had drawn its line of progress.
- **Fix.** The statement uses the script's listener. A statement that is cancelled before it has begun fails its transaction too. Without that, one run of 20 never saw `ROLLBACK`.
- **Test.** `a_terminal_runs_whole_statements_and_none_that_was_typed_behind_a_failure`.
