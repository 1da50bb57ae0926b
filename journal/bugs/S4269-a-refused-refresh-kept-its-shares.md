# S4269: a refused refresh kept its shares past an erasure

A withdrawal of patients got a waiting refresh refused. Its shares stayed as an abandoned upload's do, and `--wait` confirmed.

The collector now deletes them as it drops the refresh, and a party does so before it confirms an erasure. Shares that it has signed for, or that a restart has made it forget, still go as an abandoned upload's do.

Fixed. The test is `the_shares_of_a_refresh_go_with_the_erasure_that_gets_it_refused`.
