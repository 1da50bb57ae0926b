# W4167. An old table's temporary source is taken for a lasting one

- **Found by** the model that fixed [W4160](W4160-refresh-keeps-an-old-source.md).
- **Before the fix.** Release 0.3.0 made `t` from the temporary `x`. Once a lasting `x` exists, `REFRESH TABLE t` gives that table's rows.
- **Cause.** That release does not mark the copy of a temporary source.
- **Fix.** A table notes that it has such marks. One without that note is refused a changed source, and is told of `KEEP SOURCES`.
- **Test.** `refreshed_tables::an_earlier_release_s_table_takes_no_changed_source`.
