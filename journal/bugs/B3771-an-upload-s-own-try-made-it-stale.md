# B3771. An upload's own first try made it stale

- **Found by** a model's test of the fixes of uploads.
- **How it showed.** An upload that repeated yesterday's correction was interrupted. Run again, it exited 2 as stale, though its first try could still go in.
- **Cause.** A correction may come again only if the table's last change had it. The parties named the waiting try as that change, but gave no MACs under the asker's own name.
- **Fix.** The uploader gives its batch's name in `AtStake`, and a try that waits under it is not counted as a change. Only one batch of a name goes in, so that try can never precede this one.
- **Test.** `an_upload_s_own_waiting_try_does_not_make_it_stale`.
