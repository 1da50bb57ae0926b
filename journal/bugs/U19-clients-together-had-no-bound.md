# U19 (open in part). Clients together had no bound, and a hospital had no quota

- **Found by** a model's review of security.
- **How it showed.** By reading: each client could have 128 MiB on the way in, and each hospital eight objects of any size. A batch of 2^30 rows of padding slows every query.
- **Fix.** All clients' long messages share 1 GiB, and all uploads' objects 2 GiB. An operator can set `hospital_rows`.
- **Open.** The quota has no default: the manual promises batches of 2^30 rows, so any default would refuse what a network of 0.4.0 may hold.
  Connections and unread answers are still bounded only for each client. A common bound on answers would let a few slow readers hold up all results. `docs/security.md` has these, and the other weaknesses.
- **Tests.** `all_clients_long_messages_together_are_bounded_and_hold_up_no_short_one`, `a_hospital_s_rows_stay_within_its_quota`, and `known_issue_clients_unread_answers_have_no_common_bound`.
