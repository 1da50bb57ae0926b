# S5741 (open). A misspelled list that came with a refresh vouches for its second try

- **Found by** a model that tested the counts of opt-out lists.
- **How it shows.** `--refresh --opt-outs` says "rows of 0 of the 2" and exits 0. The same file with `withdraw --patients` then says that both were in an earlier list, and exits 0 where it should exit 5. All rows stay.
- **Cause.** The parties keep no count for a refresh's list, and `earlier_list_of_nobody` takes a list without a count for one that has matched. By reading, the same holds for lists of 0.4.0, and for counts older than 30 days. A second misspelled list also vouches for a third once the first is withdrawn.
- **Why it is open.** A refresh that already leaves its opted-out patients out of the export rightly matches nobody. To doubt every list without a count would fail that hospital's nightly lists. The parties would have to count a refresh's list against the rows that it supersedes.
- **Test.** `known_issue_a_misspelled_list_of_a_refresh_vouches_for_its_second_try` in `trefoil/tests/matches.rs`.
