# B4281. If a list's shares were lost, the advised refresh stayed pending

- **Found by** a model's test of the procedure after a restore.
- **How it showed.** The advised `upload --refresh --opt-outs` exited 3, and did not name `--end-list`. A second refresh with that option had not returned after three minutes.
- **Causes.** A list got the advice for rows, though a refresh reads the lists that stay in force. And the proposer chose the hospital's first refresh, which could never be merged, and held the second back.
- **Fixed.** `batches` has the sending of the list as its first step, and both messages name `--end-list` for a hospital that lacks the file. The proposer chooses the refresh that supersedes all that is lost.
- **Tests.** `a_list_whose_shares_are_lost_is_sent_again_before_the_refresh` and `a_refresh_that_needs_a_lost_list_says_how_to_end_it_and_holds_up_no_other`.
