# W3023. The shell drops lines that are typed ahead, so a query or a `DELETE` runs without its `WHERE`
- **Promise.** P14, P24, and P200 for the `DELETE`.
- **Shows.** While a query runs, type `SELECT COUNT(*) FROM visits`, Enter, `WHERE code <> '250'`, Enter. After the answer, type `;`. The count is 3 for 2. With `--delete`, `DELETE FROM codes` / `WHERE n = 1` empties the saved table.
  The same happens to several lines that arrive at once without bracketed paste: of `SELECT 1;` `SELECT 2;` `SELECT 3;` only the first runs, with no word. psql takes all such lines.
- **Cause (from the symptom and the features; rustyline's source was not read).** `Editor::readline` (`trefoil/src/shell/input.rs`, `read_line`) reads all waiting input into a buffer, which it drops after the first line. `crates/trefoil/Cargo.toml:29` lacks rustyline's feature `buffer-redux`, which keeps it.
- **Fix.** Turn that feature on, or put waiting input into `pending`. After an error, the kept lines must be dropped as `pending` is.

Open. Found by a model's test of the clients. Its script is not in this repository.
