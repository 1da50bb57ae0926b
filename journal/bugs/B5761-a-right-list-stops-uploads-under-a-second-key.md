# B5761 (open in part). Under a second token key, a right list of 0.4.0 from another enrolment stops all uploads

- **Found by** a model that tested upgrades and token keys.
- **How it showed.** The operators had once replaced the check value. After the upgrade, each upload of a hospital exited 2 beside a list that its other profile had sent under the present key. The message advised `--allow-other-token-key`, which changed nothing.
- **Cause.** Only the profile that sent such a list can read its key, and 0.4.0 let a list have an older key than its schema's. No option lets rows past a list, but all refusals shared one wording.
- **Fix.** The refusal advises only what helps: send the patients as a new list, and withdraw the old one.
- **What stays.** The refusal. To presume the key could bring withdrawn patients back.
- **Test.** `a_refusal_that_no_option_overrides_advises_none`, and `known_issue_a_right_list_of_another_enrolment_stops_uploads_under_a_second_key`.
