# W2414. A chart hid the column that told its rows apart

**Found by** a model's check of other reviews' leads.

**How it showed.** With small groups left out, one age band of each race was drawn as the whole race.

**Cause.** A second key was drawn only if the first repeated.

**Fix.** A second key with few values is always drawn. The title names both, and a note names each column that is not shown.

**Test.** `tests/clients/masked.py`.
