# B6704. The manual promised too much of `hospital_rows`

- **Found by** a model's test of the new setting.
- **How it showed.** An opt-out list that was longer than the quota was refused, though the manual said that none is. An upload over only one party's quota exited 3, and not 2.
- **Cause.** A list is bounded by itself, or its padding could slow every merge. A client takes no single party's refusal as final.
- **Fix.** The manual says both, and advises one quota for all three parties. The program is as it was.
