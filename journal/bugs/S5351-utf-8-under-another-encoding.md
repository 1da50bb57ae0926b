# S5351. `--encoding` garbled a list in UTF-8

- **Found by** a model's test of hospitals' files.
- **How it showed.** A refresh read its list as windows-1252, hashed `MÃœLLER`, and kept that patient.
- **Cause.** The named encoding was never doubted.
- **Fix.** A file is refused if all its texts beyond ASCII are also sound UTF-8. One text is too little to go by in a large file: `CAFÉ’S` in windows-1252 is sound UTF-8.
- **Test.** `utf_8_is_not_read_in_another_encoding`.
