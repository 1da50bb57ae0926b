# L5358. Two stray quotes swallowed the rows between them

- **Found by** a model's test of hospitals' files.
- **How it showed.** A file with tabs and no quoting gave 40 rows of 100, with exit 0.
- **Cause.** Any quoted field was taken, even if each of its lines looked like a row.
- **Fix.** Such a record is refused, unless the header or another record shows an exporter that quotes. `--no-quoting` or `--quoting` settles it.
- **Test.** `stray_quotes_swallow_no_row` reads 600 random files.
