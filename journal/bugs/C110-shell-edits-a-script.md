# C110. The shell edited a script's texts

**How it showed.** In a script, a backspace within quotes deleted the character before it, and a carriage return before a line feed was dropped.

**Cause.** A script went through the line editor.

**Fix.** It is read as it is.

**Test.** `a_lasting_view_and_a_kept_snapshot_serve_the_proxy_and_the_shell` in `trefoil/tests/postgres.rs`.
