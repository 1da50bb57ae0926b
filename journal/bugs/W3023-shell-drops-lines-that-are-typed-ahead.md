# W3023. The shell dropped lines that were typed ahead

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A statement lost its second line, which had the `WHERE`.
- **Cause.** The editor threw its buffer away after each line.
- **Fix.** It keeps the buffer. After a failure, all that waits is dropped together: a paste, that buffer, and the terminal's queue.
- **Test.** `transactions::a_terminal_runs_whole_statements_and_none_that_was_typed_behind_a_failure`.
