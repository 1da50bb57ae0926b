# X3027. A script panicked once nobody read its standard error

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** With `2>&1 | head -1` it exited 101 between two statements.
- **Cause.** `eprintln!` panics on a broken pipe.
- **Fix.** The command's own `eprintln!` ignores a failed write.
- **Test.** `transactions::a_script_goes_on_when_nobody_reads_its_tags`.
