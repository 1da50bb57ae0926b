//! `FIT logistic 'event ~ age';` before the query of a model's rows. The researcher signs both, and every party logs them.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use trefoil_sql::SqlError;

/// Enough for nearly all that R fits: see journal/models.md.
pub const USUAL_ITERATIONS: u32 = 8;
const ITERATIONS: RangeInclusive<u32> = 1..=25;

/// A kind of model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Linear,
    Logistic,
    Poisson,
    Cox,
    KaplanMeier,
    LogRank,
}

impl Family {
    pub const ALL: [Family; 6] = [
        Family::Linear,
        Family::Logistic,
        Family::Poisson,
        Family::Cox,
        Family::KaplanMeier,
        Family::LogRank,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Family::Linear => "linear",
            Family::Logistic => "logistic",
            Family::Poisson => "poisson",
            Family::Cox => "cox",
            Family::KaplanMeier => "kaplan-meier",
            Family::LogRank => "log-rank",
        }
    }
}

impl FromStr for Family {
    type Err = String;

    fn from_str(name: &str) -> Result<Family, String> {
        let family = Family::ALL.into_iter().find(|family| family.name().eq_ignore_ascii_case(name));
        family.ok_or_else(|| format!("the models are {}", Family::ALL.map(Family::name).join(", ")))
    }
}

/// A model, as a researcher asks for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub family: Family,
    pub formula: String,
    /// One of R's expressions.
    pub weights: Option<String>,
    /// Whether the standard errors are the sandwich's.
    pub is_robust: bool,
    pub iterations: u32,
    /// Those at which a curve is shown.
    pub times: Vec<i64>,
}

impl Request {
    /// One with no options.
    pub fn new(family: Family, formula: &str) -> Request {
        let (weights, is_robust, times) = Default::default();
        Request {
            family,
            formula: formula.to_owned(),
            weights,
            is_robust,
            iterations: USUAL_ITERATIONS,
            times,
        }
    }

    /// The request with which `text` begins, if it does, and the query that follows.
    pub fn take(text: &str) -> Result<Option<(Request, &str)>, SqlError> {
        let mut words = Words(text.trim_start());
        while let Some(end) = [("--", "\n"), ("/*", "*/")]
            .into_iter()
            .find_map(|(start, end)| words.0.starts_with(start).then_some(end))
        {
            words.0 = words.0.split_once(end).map_or("", |(_, rest)| rest.trim_start());
        }
        if !words.takes("fit") {
            return Ok(None);
        }
        let (first, last) = ITERATIONS.into_inner();
        words.request().map(Some).ok_or_else(|| SqlError::new("this FIT is not understood").help(format!(
                "write `FIT model 'formula' [WEIGHTS 'column'] [ROBUST] [ITERATIONS {first} to {last}] [TIMES 30, 90];` and then a query"
        )))
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted = |text: &str| format!("'{}'", text.replace('\'', "''"));
        write!(f, "FIT {} {}", self.family.name(), quoted(&self.formula))?;
        if let Some(weights) = &self.weights {
            write!(f, " WEIGHTS {}", quoted(weights))?;
        }
        if self.is_robust {
            write!(f, " ROBUST")?;
        }
        if self.iterations != USUAL_ITERATIONS {
            write!(f, " ITERATIONS {}", self.iterations)?;
        }
        if !self.times.is_empty() {
            write!(f, " TIMES {}", Vec::from_iter(self.times.iter().map(i64::to_string)).join(", "))?;
        }
        write!(f, ";")
    }
}

/// What is still to be read.
struct Words<'a>(&'a str);

impl<'a> Words<'a> {
    fn request(mut self) -> Option<(Request, &'a str)> {
        let (family, formula) = (self.word().parse().ok()?, self.quoted()?);
        let weights = if self.takes("weights") { Some(self.quoted()?) } else { None };
        let is_robust = self.takes("robust");
        let iterations = if self.takes("iterations") { self.word().parse().ok()? } else { USUAL_ITERATIONS };
        let (mut times, mut has_more) = (Vec::new(), self.takes("times"));
        while has_more {
            times.push(self.word().parse().ok()?);
            has_more = self.0.trim_start().strip_prefix(',').map(|rest| self.0 = rest).is_some();
        }
        let query = self.0.trim_start().strip_prefix(';').filter(|_| ITERATIONS.contains(&iterations))?;
        Some((Request { family, formula, weights, is_robust, iterations, times }, query))
    }

    fn word(&mut self) -> &'a str {
        let text = self.0.trim_start();
        self.0 = text.trim_start_matches(|letter: char| letter.is_ascii_alphanumeric() || letter == '-');
        &text[..text.len() - self.0.len()]
    }

    fn takes(&mut self, keyword: &str) -> bool {
        Words(self.0).word().eq_ignore_ascii_case(keyword) && !self.word().is_empty()
    }

    fn quoted(&mut self) -> Option<String> {
        let mut parts = Vec::new();
        self.0 = self.0.trim_start();
        while let Some(opened) = self.0.strip_prefix('\'') {
            let (part, rest) = opened.split_once('\'')?;
            parts.push(part);
            self.0 = rest;
        }
        (!parts.is_empty()).then(|| parts.join("'"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_read_as_it_was_written() {
        let (formula, weights) = ("y ~ I(s == ';''')".to_owned(), Some("w".to_owned()));
        let request = Request {
            family: Family::Cox,
            formula,
            weights,
            is_robust: true,
            iterations: 7,
            times: vec![-1, 5],
        };
        assert_eq!(Request::take(&format!("{request} TABLE t")), Ok(Some((request, " TABLE t"))));
        assert!(Request::take("-- a\n /* b */ FIT cox 'y ~ x'; TABLE t").unwrap().is_some());
        assert_eq!(Request::take("SELECT fit"), Ok(None));
        for bad in ["FIT", "FIT probit 'y ~ x';", "FIT cox 'y ~ x", "FIT cox 'y ~ x' ITERATIONS 0;"] {
            assert!(Request::take(bad).is_err(), "{bad}");
        }
    }
}
