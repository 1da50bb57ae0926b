# T6401. The test of a terminal could cancel the wrong statement

- **Found by** a model, in 20 runs under load, of which one hung.
- **Cause.** It pressed Ctrl-C at the first "Planning", which every statement shows. That once cancelled `BEGIN`, so the later `COMMIT` rightly did not say `ROLLBACK`.
- **Fix.** It first waits for the tag of the statement before the query.
- **Test.** `a_terminal_runs_whole_statements_and_none_that_was_typed_behind_a_failure`, with the same assertions.
