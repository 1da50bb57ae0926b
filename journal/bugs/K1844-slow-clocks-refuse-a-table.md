# K1844. While two parties' clocks are days behind, a saved table cannot be stored

- **How it shows.** `simulate faults --seed 1841095`, on a `quick` build of `bee67028`. Parties 0 and 1 were two days behind. Two queries on saved tables were refused: "that is not the table which it has stored". None was once the clocks were right.
- **Cause, by reading** `coordinator/src/query/tables/mod.rs`. `table_terms` offers a time after that of the researcher's last table. `check_table_record` then refuses that very time, since it is over a day ahead of the party's clock.
- **Fix.** A party accepts any time up to the one that it offers itself.
- **Test.** `a_table_is_stored_under_slow_clocks`, in the simulator.
