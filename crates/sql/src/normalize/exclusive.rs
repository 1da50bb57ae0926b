//! Tells whether conditions exclude one another, as age bands and code prefixes mostly do.

use crate::{Comparison, Constant, Pattern, Scalar};

/// Whether no row can meet two of the conditions. It may say no when the truth is yes.
pub(super) fn are_exclusive(conditions: &[Scalar]) -> bool {
    let bounds: Vec<Vec<Bound>> =
        conditions.iter().map(|x| x.conjuncts().iter().flat_map(bounds).collect()).collect();
    let below = |ours: &[Bound], theirs: &[Bound]| {
        ours.iter().any(|upper| theirs.iter().any(|lower| upper.is_below(lower)))
    };
    let apart = |place: usize| {
        bounds[..place].iter().all(|other| below(&bounds[place], other) || below(other, &bounds[place]))
    };
    (0..bounds.len()).all(apart)
}

/// `of <how> value`, where `how` is an inequality.
struct Bound<'a> {
    of: &'a Scalar,
    how: Comparison,
    value: Constant,
}

impl Bound<'_> {
    fn is_below(&self, lower: &Bound) -> bool {
        use Comparison::*;
        let is_gap = match (self.how, lower.how) {
            (Le, Ge) => self.value < lower.value,
            (Lt | Le, Gt | Ge) => self.value <= lower.value,
            _ => false,
        };
        is_gap && self.of == lower.of
    }
}

fn bounds(term: &Scalar) -> Vec<Bound<'_>> {
    let between = |of, low, high| {
        vec![Bound { of, how: Comparison::Ge, value: low }, Bound { of, how: Comparison::Le, value: high }]
    };
    match term {
        Scalar::Compare(how, of, other) => match (how, &**other) {
            (Comparison::Eq, Scalar::Literal(value, _)) => between(of, value.clone(), value.clone()),
            (&how, Scalar::Literal(value, _)) => vec![Bound { of, how, value: value.clone() }],
            _ => Vec::new(),
        },
        Scalar::Like(of, pattern) => {
            let ascii = |element: &Pattern| {
                if let Pattern::Byte(byte @ ..0x7f) = element { Some(char::from(*byte)) } else { None }
            };
            let mut prefix: String = pattern.iter().map_while(ascii).collect();
            let lower = Bound { of, how: Comparison::Ge, value: Constant::Text(prefix.clone()) };
            let Some(last) = prefix.pop() else { return Vec::new() };
            prefix.push(char::from(last as u8 + 1));
            vec![lower, Bound { of, how: Comparison::Lt, value: Constant::Text(prefix) }]
        }
        _ => Vec::new(),
    }
}
