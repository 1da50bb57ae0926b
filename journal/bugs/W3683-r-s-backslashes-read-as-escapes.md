# W3683. The advice on backslashes misread R's files

- **Found by** a model's test of hospitals' files.
- **How it showed.** With `--backslashes escape-in-quotes`, `left\right` from `write.table` was stored with a carriage return.
- **Cause.** W2312's fix took letters for escapes within quotes too. Spark escapes only quotes and backslashes.
- **Fix.** Any other backslash within quotes is refused under that option, with the advice to use `write.csv`. So is one before a small letter under `escape`.
- **Test.** `a_plain_backslash_of_r_is_not_read_as_an_escape`.
