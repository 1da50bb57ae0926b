# T5007. The outside check called the refusal of too large an extract a breach

- **Found by** a model's run of the check with `--seed 5001 --combined --bad-disks --short-timers`.
- **How it showed.** It called P170 and P178 broken, for extracts of 9,303 and 10,243 rows in a room of 8,192.
- **Cause.** `scripts/promises/extracts.py` knew a withdrawal as the only reason for a refusal.
- **Fix.** It also accepts the message that the extract is too large, if its own count of the rows is over the room.
