# K1843. `trefoil totals` takes an outage for a refusal

- **How it showed.** `scripts/promises/run --seed 184024 --minutes 8 --upgrades --servers --corrections --backups`, at `bee67028`: exit 2, "a hospital may ask only for its own totals" (P36).
- **Cause.** When the parties do not answer in time, `schema_of` goes by the schema in the profile. The schema had changed since, so the text was not the one that the parties allow, and they were back in time to refuse it.
  If the change has only added a table, the command leaves that table out, with a warning about the schema and exit 0.
- **Fix.** It takes the parties' schema or exits 3, and counts again if a later version is in force by the end.
- **Test.** The end of `a_hospital_gets_exact_totals_of_its_own_rows_and_can_ask_nothing_else`. The race with a change of the schema has none.
