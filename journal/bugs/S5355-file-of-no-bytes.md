# S5355. The empty file of a failed export counted as a list of nobody

- **Found by** a model's test of hospitals' files.
- **How it showed.** A refresh with such an `--opt-outs` and `--end-list` brought three withdrawn patients back.
- **Cause.** A file of no bytes was skipped on purpose, though it has two readings.
- **Fix.** The exception is deleted. A list of nobody has its header.
- **Test.** `refreshes.rs` refuses it beside `--end-list`.
