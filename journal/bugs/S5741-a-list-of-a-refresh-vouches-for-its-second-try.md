# S5741. A misspelled list that came with a refresh vouched for its second try

- **Found by** a model that tested the counts of opt-out lists.
- **How it showed.** `--refresh --opt-outs` said "rows of 0 of the 2" and exited 0. The same file with `withdraw --patients` then said that both were in an earlier list, and exited 0 where it should exit 5. All rows stayed.
- **Cause.** The parties kept no count for a refresh's list, and a list without a count is taken to have matched.
- **Fix.** They count it as any other, in the refresh's rows and in those that it supersedes. So an export that already leaves its opted-out patients out casts no doubt on later lists, unless it is [a first load](B6265-a-list-is-doubted-until-one-has-matched.md). A list that has matched only a doubted one is doubted too, so a second try does not vouch for a third once the first has ended.
- **Cost.** One more background job for each refresh with opt-outs. Its rewrites, and the discarding of its superseded batches, wait for that.
- **Limit.** A list of 0.4.0, one whose count has failed, and one that is over 30 days old have no count. To doubt those would fail every nightly list that has no new patient.
- **Test.** `a_misspelled_list_vouches_for_no_later_try`.
