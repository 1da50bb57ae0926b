# L3022. Ctrl-D in the shell runs a half-typed statement, and so empties a saved table
- **Promise.** P200 (saved tables). `\?` says "\q leave, as Ctrl-D does", and the banner "End a statement with a semicolon".
- **Shows.** At a terminal, type `DELETE FROM codes`, Enter, and leave with Ctrl-D before the `WHERE`. The shell runs it, and the only copy of the rows is gone. After the same keys psql keeps all rows. By the same path, an unfinished query would be asked and charged.
- **Cause.** `trefoil/src/shell/input.rs`, `read`: `Err(ReadlineError::Eof) if !entry.is_empty() => return Ok(entry)` is meant for a script's last statement, but holds at a terminal too.
- **Fix.** Take that arm only if standard input is no terminal.

Open. Found by a model's test of the clients. Its script is not in this repository.
