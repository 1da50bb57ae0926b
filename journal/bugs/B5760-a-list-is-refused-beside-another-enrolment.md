# B5760 (open). Without any token key, a list or a refresh is refused beside old batches of another enrolment

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The network had never had a key, and 0.4.0 had sent rows from one profile. A list from the hospital's second profile exited 2, and so did a refresh.
- **Cause.** Only the profile that sent such a batch can read its key. To the others it looks like one that 0.2.0 or 0.3.0 sent under a key, which the list would miss.
- **Why it is open.** No rule can be right without the hospital's word. Release 0.3.0 sent a batch with or without a key under any schema, and the parties of 0.4.0 took its batches. The two differ only in a MAC under the other profile's key, and in their shares. So a rule that passes a list beside the one passes it beside the other, and reports an erasure that has not happened. The message and [the manual](../../docs/hospitals.md#one-patient-one-token) name `--allow-other-token-key`, which is needed while such a batch is stored.
- **Test.** `known_issue_a_list_without_a_key_is_refused_beside_another_enrolment_s_old_rows`.
- **Tried.** To take such batches to have had no key, while the network has none, let a refresh drop a key that 0.3.0 had used ([S6263](S6263-a-refresh-dropped-an-unsigned-key.md)). That was undone.
- **Weighed.** Only 0.4.0 claims bounds, and it refused a key that was not signed. But a night is too small to claim any. The first profile could vouch for its old batches in a later nonce, which helps only once it has sent one, and only if it is not lost.
