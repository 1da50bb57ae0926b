# U3. An interrupted upload outlasted an erasure

**Found by** a model that read the code.

**How it showed.** `--wait` exited 0 while the shares of an interrupted upload still had the patient, for up to two hours.

**Cause.** The search passed over the folders of uploads that no entry lists.

**Fix.** It waits for each, unless the party knows it to be another hospital's or a list. The hospital's silent uploads are ended, and such folders lose their hour of grace. The grounds for deleting them are unchanged.
After a restart no party knows whose a folder is, so another hospital may have to send its interrupted upload's shares again.

**Test.** `an_erasure_ends_its_own_hospital_s_interrupted_upload_and_no_other` and the next, in `coordinator/src/ledger/tests/erasure.rs`.
