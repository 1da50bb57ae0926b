# B5760 (open). Without any token key, a list or a refresh is refused beside old batches of another enrolment

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The network had never had a key, and 0.4.0 had sent rows from one profile. A list from the hospital's second profile exited 2, and so did a refresh.
- **Cause.** Only the profile that sent such a batch can read its key. To the others it looks like one that 0.2.0 or 0.3.0 sent under a key, which the list would miss.
- **Why it is open.** To presume that it had no key could report an erasure that has not happened. The message and [the manual](../../docs/hospitals.md#one-patient-one-token) name `--allow-other-token-key`, which is needed while such a batch is stored.
- **Test.** `known_issue_a_list_without_a_key_is_refused_beside_another_enrolment_s_old_rows`.
- **Tried.** To take such batches to have had no key, while the network has none, let a refresh drop a key that 0.3.0 had used ([S6263](S6263-a-refresh-dropped-an-unsigned-key.md)). That was undone.
