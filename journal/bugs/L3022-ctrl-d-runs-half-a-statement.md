# L3022. Ctrl-D runs a half-typed statement

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A `DELETE` ran without its `WHERE`.
- **Cause.** The end of a terminal's input was taken as a script's.
- **Fix.** At a terminal the unfinished text is dropped.
- **Test.** `postgres::the_shell_runs_whole_statements_at_a_terminal`.
