# B6741 (open). Self-service masks a capped sum if all of a cell's patients are at the cap or beyond it

- **Found by** a model that tested the fix of B6542, which causes it. That fix stays, since its bug masked 22 of 30 ordinary cells.
- **How it shows.** `SUM(GREATEST(days, 1))` is masked for 200 day cases. 0.4.0 shows it. The sum is the cap times a count, so ask for that count.
- **Cause.** `in_extreme` counts a tie with the constant's side, so such a cell has no contributor.
- **A fix** is to count the ties as contributors where nobody is strictly within the cap.
- **Test.** None yet.
