# L18. A mistyped `--out` or `--receipt` overwrote a root key

**How it showed.** Eight commands exited 0 after replacing a private key.

**Cause.** They replaced any file.

**Fix.** A command replaces only a file that reads as the kind that it writes (`trefoil/src/files.rs`), and checks that before it changes anything
else. That covers `--stats` and `--revoked` too, another client's profile, and another kind of node's settings. The folder is synced after the rename.

**Test.** `no_command_writes_over_a_file_of_another_kind` in `trefoil/tests/procedures.rs`.
