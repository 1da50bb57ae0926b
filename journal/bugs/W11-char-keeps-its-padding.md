# W11. `CHAR(n)` kept its padding

**How it showed.** With `mg` and `mg   ` in a `CHAR(5)`, `unit = 'mg'` counted 8 rows of 17.

**Cause.** The schema read `CHAR(n)` as `VARCHAR(n)`.

**Fix.** Stored values stay as they are, so old disks are right too. A query takes the spaces off where it reads the column, and pads again
for the answer, `LIKE` and `CONCAT` (`convert/padded.rs`). A `CHAR` beside another kind of text is refused, since PostgreSQL's answer turns
on whether that is a `text` or a `varchar`.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.

**Cost.** Gates for the trimming. A `CHAR(n)` key no longer scans, unless its `CHECK` lists its values (for the policy, see S70). Changing it to `VARCHAR(n)` needs no new upload.
