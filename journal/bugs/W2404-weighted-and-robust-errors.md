# W2404. Weighted and robust standard errors were off

**Found by** a model's review of studies.

**How it showed.** Short weights such as 1.01 gave errors up to 9% from R's. A robust error was six times too large beside a group with a far wider spread.

**Cause.** Three roundings took their precision from their operands, which have few bits if their domains are narrow: a column times its weight, the sweep's negation, and a squared score.

**Fix.** Each has a least precision of its own.

**Test.** `models_that_are_equal_on_paper_agree`.

**Cost.** Such models take wider numbers, and so more gates.
