# S4003. A lost list was repeated after its patient column had moved

- **Found by** a model's test of 2fc72f49.
- **How it showed.** The lost list had held the move up. Its repeat matched the old column, kept its patient's row and dropped another's.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). The opt-outs are sent under the schema in force.
- **Test.** `the_opt_outs_go_by_a_patient_column_whose_move_the_lost_list_had_held_up` in `trefoil/tests/after_a_restore.rs`.
