# W19. The text of an interval was misread

**How it showed.** `'1 day 2'` added two months. A series by `7` stepped by months, and `RANGE '86400'` on a timestamp counted microseconds.

**Cause.** Arrow's reader was used, in three places with different checks.

**Fix.** One strict reader, `sql/src/interval.rs`, for all three. A frame's offset is read by the type of its key, so an interval on a
timestamp is now answered.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
