# X620. Another party's messages piled up without bound

**How it showed.** It is what [X330](X330-another-party-s-request-swelled.md) left. The 512 MiB for a party's messages ended when they were decoded. Each of its 8,192 connections could then have 1,024 requests waiting, and the scheduler's queue 65,536 reports,
each of any size. An answer could grow 24-fold. The scheduler remembered every job, attempt, worker and link that it was told of, and each nonce began another check or merge, which ran on for a minute.

**Cause.** The bound was on bytes on their way, and not on what is made of them.

**Fix.**
- A message from another party takes room as it is decoded, for its bytes and for each item of any list or map, and keeps it until its call or report is done with (`wire/src/decoding.rs`). A call takes 64 KiB besides, and room for its answer unless that has waited for a turn.
  All connections that a party makes to a listener share 512 MiB, and each answer has as much. Without room the connection is closed, and nothing waits, so nothing can deadlock.
- The scheduler takes 16,384 jobs, 512 MiB of attempts that it does not know, and from each party 4,096 workers and 2^20 impaired links.
- Eight checks of one batch run at once, and eight merges.
- A party's lists of withdrawals and discards wait for a turn, like other long answers.

**Tests.** `another_party_s_waiting_requests_share_a_bound`, `the_answers_to_another_party_take_the_same_room` and `another_party_s_answer_does_not_swell_without_bound` in `wire/src/rpc.rs`; `a_list_takes_room_wherever_it_is_until_its_message_is_done_with`;
`a_party_s_reports_do_not_pile_up_without_bound` in the scheduler; `another_party_cannot_set_checks_or_merges_going_without_bound`.

**Cost.** None for an honest party. The bounds still add up to some gigabytes, and an allocator's overhead can double a list of small items: see weakness 4 of [security.md](../../docs/security.md).
