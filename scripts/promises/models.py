"""The models of `--tables` that have no closed form, and their judging by R."""

import csv
import functools
import io
import subprocess

# By model: the formula, and how R fits it.
FORMULAS = {
    "logistic": ("I(y > 14) ~ x", "glm({}, binomial, rows, epsilon = 1e-12)"),
    "poisson": ("y ~ x", "glm({}, poisson, rows, epsilon = 1e-12)"),
    "cox": ("Surv(y, I(hospital_id == 1)) ~ x", "coxph({}, rows)"),
}
ROWS = "SELECT hospital_id, y, x FROM saved WHERE x + y IS NOT NULL"


@functools.cache
def by_r(model: str, rows: tuple[tuple[int, ...], ...]) -> dict[str, tuple[float, float]]:
    """Each term's estimate and standard error."""
    formula, fit = FORMULAS[model]
    program = ("library(survival); rows <- read.csv(file('stdin'), header = FALSE, col.names = c('hospital_id', 'y', 'x')); "
               f"fit <- {fit.format(formula)}; write.table(cbind(coef(fit), sqrt(diag(vcov(fit)))), sep = ',', col.names = FALSE)")
    text = "".join(",".join(map(str, row)) + "\n" for row in rows)
    out = subprocess.run(["Rscript", "-e", program], input=text, capture_output=True, text=True, check=True).stdout
    return {term: (float(estimate), float(error)) for term, estimate, error in csv.reader(io.StringIO(out))}
