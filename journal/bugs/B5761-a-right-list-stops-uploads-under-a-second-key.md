# B5761 (open in part). Under a second token key, a right list of 0.4.0 from another enrolment stopped all uploads

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The operators had once replaced the check value. After the upgrade, each upload of a hospital exited 2 beside a list that its other profile had sent under the present key. The message advised `--allow-other-token-key`, which changed nothing.
- **Cause.** Only the profile that sent such a list can read its key, and 0.4.0 let a list have an older key than its schema's.
- **Fix.** It did so only for the key of the hospital's stored rows. If the log shows no rows under another key at that time, the list has its schema's. Otherwise its key cannot be known, and the refusal advises to send the patients as a new list, and to withdraw the old one.
- **Tests.** `a_list_of_0_4_0_has_its_schema_s_key_unless_rows_under_another_were_stored` and `a_refusal_that_no_option_overrides_advises_none`.
- **Superseded rows** counted as stored for ever, so the refusal stayed for a hospital that had followed the new key by a refresh (B6268). The parties now say which entry has discarded them.
- **What stays.** If such rows were still stored, 0.4.0 took the list under either key, and only its own profile can tell which. To guess could put its patients back into answers. It ends once the list is sent again: `known_issue_a_list_that_0_4_0_sent_beside_rows_of_an_earlier_key_stops_other_profiles_uploads`.
