# L3667. The changelog's step erased patients who had consented again

- **Found by** a model's test of the upgrade from 6f922d06.
- **How it showed.** A patient withdrew, consented again, and was uploaded again. The hospital then sent its old list anew, as the changelog said, and the new rows were erased.
- **Cause.** A list now stands for all of its hospital's batches, and the step did not allow for that.
- **Fix.** The step says to leave such patients out.
- **Test.** None, since only words have changed.
