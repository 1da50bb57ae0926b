# W4262. A line feed in a last text column made a second row

- **Found by** a model's test of the change that lets a file mix LF and CRLF. No release had it.
- **Cause.** That change argued that a stray line feed leaves too few fields. Within the last field it does not, and the rest of `1,seen on day<LF>12, then sent home` passed for patient 12's row.
- **Fix.** Line ends may be mixed only if the file's last column is the table's, and is no text.
- **Test.** `a_line_feed_in_a_last_text_makes_no_second_row`. The comparison with `COPY` had hidden it, by unmixing the file first.
