# L3022. Ctrl-D ran a half-typed statement

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A `DELETE` ran without its `WHERE`.
- **Cause.** The end of a terminal's input was taken as a script's.
- **Fix.** At a terminal, the unfinished text is dropped.
- **Test.** `transactions::a_terminal_runs_whole_statements_and_none_that_was_typed_behind_a_failure`.
