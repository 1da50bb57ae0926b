# W4167. An old table's temporary source is taken for a lasting one

- **Found by** the model that fixed [W4160](W4160-refresh-keeps-an-old-source.md). It is open.
- **How it shows.** Release 0.3.0 made `t` from the temporary `x`. Once a lasting `x` exists, `REFRESH TABLE t` gives that table's rows.
- **Cause.** That release does not mark the copy of a temporary source.
- **Way around.** `KEEP SOURCES`.
- **Test.** `refreshed_tables::known_issue_an_earlier_release_s_temporary_source_is_taken_for_a_lasting_one`.
