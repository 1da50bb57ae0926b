# B5006. A withdrawal waited for the upload window behind its hospital's refresh

- **Found by** a model that read the ledger.
- **How it showed.** A refresh waited in a window with four hours left. The withdrawal of an earlier batch had not ended after 150 seconds.
- **Cause.** A refresh shares its entry with no other change of its hospital, so the withdrawal was set aside. The proposer then saw only uploads, which may linger.
- **Fix.** A refresh does not linger, in a window or for a lull, while its hospital's withdrawal waits. The withdrawal does not go first, since that would get the refresh refused.
- **Test.** `a_withdrawal_behind_a_refresh_does_not_wait_for_the_window`.
