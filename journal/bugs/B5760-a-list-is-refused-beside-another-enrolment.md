# B5760. Without any token key, a list or a refresh was refused beside old batches of another enrolment

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The network had never had a key, and 0.4.0 had sent rows from one profile. A list from the hospital's second profile exited 2, and so did a refresh.
- **Cause.** Only the profile that sent such a batch can read its key. To the others it looked like one that 0.2.0 or 0.3.0 sent under a key, which the list would miss.
- **Fix.** If neither the network nor the command has a key, a batch of 0.3.0 or 0.4.0 is taken to have had none, as uploads and 0.4.0 always took it. A list still warns, and exits 5 if it has matched nobody. The parties tell the batches of 0.2.0 by the number of their MACs. No profile can read those, so they still need `--allow-other-token-key`.
- **Test.** `without_any_key_another_enrolment_s_old_rows_hold_up_no_list_and_no_refresh`.
