# B6265 (open). A hospital's lists exit 5 until one of their patients has had a row

- **Found by** a model that tested the fixes of lists and restores.
- **How it shows.** A first load is `--refresh --opt-outs`, and its export leaves those patients out. Each nightly list of the same patients exits 5, until a patient with rows opts out. The lists are in force.
- **No rule can tell it from [S5741](S5741-a-list-of-a-refresh-vouches-for-its-second-try.md).** Take a first load with the patients A, and twice a list B that has none of them. In one hospital B is right. In another B misspells a patient of A, whose rows stay. Both send the same files, so they get the same exit code, and 0 would report an erasure that has not happened. Only the hospital can say which it is, by `--allow-unmatched`.
- **Test.** `known_issue_a_list_is_doubted_until_one_has_matched_a_row`.
