# W3024. The console split a text at its comma

**Found by** a model's test of the clients.

**How it showed.** *Is not* `Black, non-Hispanic` excluded nobody, and its label looked like that of one value.

**Cause.** A list had no way to hold a comma, and the label joined the parts with commas again.

**Fix.** A value may be in double quotes, as in CSV. Labels quote such a value too.

**Test.** `tests/clients/masked.py`.
