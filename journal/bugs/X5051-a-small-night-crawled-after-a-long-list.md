# X5051. A small night crawled after a long opt-out list

- **Found by** a model that tested 295a1301 at size.
- **How it showed.** After a list of 400,000 patients, a night of 20 visits had 44,001 tasks, and took over a minute.
- **Cause.** That of [X5050](X5050-a-large-batch-could-not-leave-a-small-timeline.md): the list was cut into the night's chunks.
- **Fix.** The same.
- **Test.** `a_long_list_meets_a_small_night_or_a_small_timeline_in_few_tasks` in `ingest/tests/timeline/lopsided.rs`.
