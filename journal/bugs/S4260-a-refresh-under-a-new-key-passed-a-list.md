# S4260: a refresh under a new token key brought a withdrawn patient back

The refresh was compared with the batches that it supersedes, so it needed `--allow-other-token-key`. That also let it past a list of the old key, which matched nobody. And a later list confirmed an erasure though it could not reach superseded rows.

The rows of a refresh are now compared only with the lists that stay in force, and a list with all stored rows. No option overrides either refusal, and each names the way on. A batch that does not record its key is still not compared.

Fixed. The test is `a_refresh_under_a_new_key_passes_no_list_and_no_list_passes_old_rows`.
