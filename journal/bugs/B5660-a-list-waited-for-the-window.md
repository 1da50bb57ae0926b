# B5660. An opt-out list waited for the upload window

**Found by** a model that ran the full size on many machines.

**How it showed.** `withdraw --patients` waited hours, and the patients stayed in answers meanwhile.

**Cause.** The proposer paced a list like any upload.

**Fix.** In the window, lists get a merge of their own after the usual lull, and uploads go on waiting. Outside it, a list ends the longer waits for more uploads.
Two kinds of upload leave the window early. A hospital's waiting refresh goes before its list, which would make it fail. And `--wait` takes its own hospital's uploads along, since it cannot end before they are rewritten.

**Test.** `a_list_passes_the_uploads_in_the_window_unless_its_hospital_waits_for_the_erasure` and the next, in `coordinator/src/ledger/proposer.rs`.
