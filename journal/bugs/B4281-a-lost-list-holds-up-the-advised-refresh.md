# B4281 (open). If a list's shares are lost, the advised refresh stays pending

- **Found by** a model's test of the procedure after a restore. It was seen once.
- **How it shows.** Two parties are restored to before a batch and an opt-out list, and the third keeps the newer log. The advised `upload --refresh --opt-outs` exits 3, and does not name `--end-list`. A second refresh with that option had not returned after 22 s.
- **The way round.** Send the old list again under its name.
- **Likely cause.** `check_mergeable` and `check_none_is_lost` give a list the advice for rows, and the first refresh may hold up the second.
- **Test.** None yet.
