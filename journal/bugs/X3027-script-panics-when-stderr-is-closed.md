# X3027. A script panics between two statements once nobody reads its standard error (minor)
- **Promise.** The exit codes of guarantees.md. `output.rs` means a reader that leaves early to be no error.
- **Shows.** `trefoil query 'CREATE ..; CREATE ..; CREATE ..' 2>&1 | head -1` exits 101, and the third table is not made.
- **Cause.** By reading: `eprintln!("{tag}")` in `trefoil/src/script.rs`, `execute`, panics on a broken pipe, as any other `eprintln!` would.
- **Fix.** Write to standard error by a helper that ignores failures.

Open. Found by a model's test of the clients. Its script is not in this repository.
