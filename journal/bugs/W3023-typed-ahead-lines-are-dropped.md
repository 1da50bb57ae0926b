# W3023. The shell drops lines that are typed ahead

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A statement lost its second line.
- **Cause.** The editor dropped its buffer after each line.
- **Fix.** The editor keeps its buffer, and is made anew after an error.
- **Test.** `postgres::the_shell_runs_whole_statements_at_a_terminal`.
