# S1133. The attrition chart printed a small difference

**How it showed.** "−2" stood beside a step, in a chart that is exported for papers without the page's warning.

**Fix.** A difference below the least cell is not printed. A reader can still subtract the two counts, so the warning stays.

**Test.** `masked.py` in `trefoil/tests/clients`.
