//! R's formulas: which variables a model reads, and the terms that it makes of them.

mod syntax;
mod variable;
mod writer;

use std::collections::BTreeSet;

use syntax::Expr;
use variable::in_order;
pub use variable::{Reading, Variable};
pub use writer::Writer;

use crate::MAX_TERMS;

/// A product of variables, by their places. The empty one is the intercept.
pub type Term = BTreeSet<usize>;

/// All but the first field give places among the variables.
#[derive(Clone, Debug, Default)]
pub struct Formula {
    pub variables: Vec<Variable>,
    /// With a `time`, whether that ended in the event.
    pub response: usize,
    pub time: Option<usize>,
    pub weights: Option<usize>,
    pub offsets: BTreeSet<usize>,
    pub strata: BTreeSet<usize>,
    /// In R's order, without the intercept.
    pub terms: Vec<Term>,
    pub has_intercept: bool,
}

impl Formula {
    pub fn parse(text: &str, weights: Option<&str>) -> Result<Formula, String> {
        let Expr::Infix(left, "~", right) = syntax::parse(text)? else {
            return Err("a formula is a response, `~` and terms, as in `event ~ treated + age`".to_owned());
        };
        let mut formula = Formula { has_intercept: true, ..Formula::default() };
        formula.response = match &*left {
            Expr::Call(function, arguments) if function == "Surv" => {
                let Some(&[time, event]) = in_order(arguments, &["time", "event"]).as_deref() else {
                    return Err("`Surv` takes a time and an event, as in `Surv(days, event)`".to_owned());
                };
                formula.time = Some(formula.place(time)?);
                formula.place(event)?
            }
            response => formula.place(response)?,
        };
        formula.terms = formula.expand(&right, true)?;
        formula.terms.sort_by_key(Term::len);
        if formula.terms.iter().any(|term| term.contains(&formula.response)) {
            return Err(format!(
                "`{}` is on both sides of the formula",
                formula.variables[formula.response].name
            ));
        }
        formula.weights = weights.map(|weights| formula.place(&syntax::parse(weights)?)).transpose()?;
        Ok(formula)
    }

    fn place(&mut self, expr: &Expr) -> Result<usize, String> {
        let variable = Variable::of(expr)?;
        Ok(self.variables.iter().position(|known| *known == variable).unwrap_or_else(|| {
            self.variables.push(variable);
            self.variables.len() - 1
        }))
    }

    /// The terms of `expr`. Only one that `is_added` to the whole may be an offset, strata or the intercept.
    fn expand(&mut self, expr: &Expr, is_added: bool) -> Result<Vec<Term>, String> {
        let mut terms = Vec::new();
        match expr {
            Expr::Group(inner) => return self.expand(inner, is_added),
            Expr::Number(number @ (0.0 | 1.0)) if is_added => self.has_intercept = *number == 1.0,
            Expr::Prefix("-", one) if is_added && **one == Expr::Number(1.0) => self.has_intercept = false,
            Expr::Infix(left, "-", one) if is_added && **one == Expr::Number(1.0) => {
                (terms, self.has_intercept) = (self.expand(left, true)?, false);
            }
            Expr::Infix(left, "^", power) if let Expr::Number(power @ (1.0 | 2.0 | 3.0 | 4.0)) = **power => {
                let base = self.expand(left, false)?;
                terms = (1..power as u32).try_fold(base.clone(), |all, _| distinct(crossed(&base, &all)))?;
            }
            Expr::Infix(left, operator @ ("+" | "-" | ":" | "*" | "/"), right) => {
                let left = self.expand(left, is_added && matches!(*operator, "+" | "-"))?;
                let right = self.expand(right, is_added && *operator == "+")?;
                terms = match *operator {
                    "+" => [left, right].concat(),
                    "-" => left.into_iter().filter(|term| !right.contains(term)).collect(),
                    ":" => crossed(&left, &right),
                    "*" => [&left[..], &right, &crossed(&left, &right)].concat(),
                    _ => [&left[..], &crossed(&[left.iter().flatten().copied().collect()], &right)].concat(),
                };
            }
            Expr::Call(function, arguments) if function == "offset" || function == "strata" => {
                let is_offset = function == "offset";
                let all = in_order(arguments, &[]).filter(|all| is_added && (!is_offset || all.len() == 1));
                for inner in all.ok_or_else(|| format!("`{expr}` must be added to the other terms"))? {
                    let place = self.place(inner)?;
                    if is_offset { &mut self.offsets } else { &mut self.strata }.insert(place);
                }
            }
            Expr::Name(_) | Expr::Call(..) => terms.push([self.place(expr)?].into()),
            _ => return Err(format!("`{expr}` is not a term; to compute it, write `I({expr})`")),
        }
        distinct(terms)
    }

    /// Whether a factor in the term `at` leaves out its first level. It does if the model has the term without it.
    pub fn has_reference(&self, at: usize, factor: usize) -> bool {
        let rest = &self.terms[at] - &[factor].into();
        rest.is_empty() || self.terms[..at].iter().any(|earlier| rest.is_subset(earlier))
    }
}

fn crossed(left: &[Term], right: &[Term]) -> Vec<Term> {
    left.iter().flat_map(|left| right.iter().map(move |right| left | right)).collect()
}

fn distinct(mut terms: Vec<Term>) -> Result<Vec<Term>, String> {
    let mut seen = BTreeSet::new();
    terms.retain(|term| seen.insert(term.clone()));
    if terms.len() > MAX_TERMS { Err(format!("a model may have {MAX_TERMS} terms")) } else { Ok(terms) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms(text: &str) -> Result<String, String> {
        let formula = Formula::parse(text, None)?;
        let name =
            |term: &Term| Vec::from_iter(term.iter().map(|&at| &*formula.variables[at].name)).join(":");
        Ok(Vec::from_iter(formula.terms.iter().map(name)).join(", "))
    }

    #[test]
    fn terms_have_the_names_and_the_order_that_r_gives_them() {
        for (formula, expected) in [
            ("y ~ a*b*c - a:b:c", "a, b, c, a:b, a:c, b:c"),
            ("y ~ (a + b + c)^2", "a, b, c, a:b, a:c, b:c"),
            ("y ~ b:a + a/c - 1", "a, b:a, a:c"),
            ("y~I(a>=65&s=='F')+I( a ^ 2 )+offset(log(t))", "I(a >= 65 & s == \"F\"), I(a^2)"),
            ("Surv(t, e) ~ `a b` + strata(s)", "`a b`"),
        ] {
            assert_eq!(terms(formula).as_deref(), Ok(expected));
        }
    }

    #[test]
    fn a_bad_formula_is_told_what_is_wrong() {
        for (formula, expected) in [
            ("y", "a response"),
            ("y ~ a +", "ends where"),
            ("y ~ a b", "before `b`"),
            ("y ~ .", "name the columns"),
            ("y ~ a + 2", "I(2)"),
            ("y ~ a + y", "both sides"),
            ("y ~ ns(a, 3)", "not supported"),
            ("y ~ a:offset(b)", "must be added"),
            ("y ~ a*b*c*d*e*f*g*h", "may have"),
            (&format!("y ~ {}", "(".repeat(999)), "too deeply"),
        ] {
            assert!(terms(formula).unwrap_err().contains(expected), "{formula}");
        }
    }
}
