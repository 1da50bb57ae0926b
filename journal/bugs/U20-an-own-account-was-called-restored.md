# U20. An audit called a party's account restored although the party had lost nothing

- **Found by** a model that traced [T3852](T3852-tests-of-lost-results-failed-by-chance.md).
- **How it showed.** Just after a start, a party copied the others' records of a fetch before it had written its own. The reader joined its own record to the copy.
- **Fix.** The account is the party's own if it has recorded both the query and the fetch itself.
- **Test.** `an_account_is_called_restored_only_if_the_party_has_not_recorded_it_all_itself`.
- **The file of heads.** An auditor of 0.3.0 dropped the answered queries from a newer file when it wrote that again. The parties now refuse that program, and its audit then exits 2 and leaves the file as it is.
