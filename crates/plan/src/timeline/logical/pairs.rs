//! Layers that fit in half the timeline's rows.
//!
//! What is said once for each key is computed in every row, since any row may be a whole key. But a key that has a
//! visit and a fill has two rows. Of each pair of neighbours only one then counts, and half the gates will do.

use trefoil_operators::dated::TagRange;
use trefoil_sql::{Scalar, Type};

use super::form::{Definition, Form, Kind, Row};
use super::layers::{Layer, are_apart};
use super::linear::Linear;

/// Picks may be defined by picks, to any depth, so the search counts its steps.
const STEPS_FOR_A_WITNESS: usize = 64;
/// So many sets of rows are compared with each other.
const MAX_WITNESSES: usize = 64;

/// Some rows, by their variable and a filter.
type Witness<'f> = (Row, &'f [Scalar]);

/// Plain conditions that are true in the layer's rows, and never in the row after one of those.
/// `precedes` says whether some rows of a key come before others.
pub fn marks(
    form: &mut Form,
    layer: &Layer,
    precedes: impl Fn(TagRange, TagRange) -> bool,
) -> Option<Vec<Scalar>> {
    let needed =
        Vec::from_iter(layer.filter.iter().flat_map(|term| witnesses(form, term)).take(MAX_WITNESSES));
    if layer.row == Row::HEAD {
        let has_two = needed.iter().any(|&a| needed.iter().any(|&b| are_apart(form, a, b)));
        return (has_two || layer.filter.iter().any(|term| needs_two_days(form, term))).then(Vec::new);
    }
    let tags = form.range(layer.row).tags;
    let others =
        needed.iter().map(|&(row, _)| form.range(row).tags).filter(|other| other.is_apart_from(tags));
    let others = Vec::from_iter(others.filter(|_| form.is_pick(layer.row)));
    if others.iter().any(|&other| precedes(tags, other)) {
        return Some(Vec::new());
    }
    // A pick that is not the first of its key comes after another row of that key, which is no pick.
    let &Definition::Flag(_, first_of_key) = form.definition_of(&form.range(Row::HEAD).member)? else {
        return None;
    };
    let is_later = others.iter().any(|&other| precedes(other, tags));
    is_later.then(|| vec![!form.define(Definition::Flag(layer.row, first_of_key), Type::Boolean)])
}

/// Whether any two neighbours in the layer are of one group. They are if the key decides that, and begins with a row
/// of another table.
pub fn are_alike(form: &Form, layer: &Layer, precedes: impl Fn(TagRange, TagRange) -> bool) -> bool {
    let tags = form.range(layer.row).tags;
    let mut others =
        layer.filter.iter().flat_map(|term| witnesses(form, term)).map(|(row, _)| form.range(row).tags);
    form.free_in(&layer.keys).is_empty()
        && others.any(|other| other.is_apart_from(tags) && precedes(other, tags))
}

/// Sets of rows, of each of which a key has one if `term` is true.
fn witnesses<'f>(form: &'f Form, term: &Scalar) -> Vec<Witness<'f>> {
    let compared = Linear::inequalities(term).into_iter().flatten().flat_map(|sum| sum.terms.into_keys());
    let mut found = Vec::new();
    trefoil_budget::spend(STEPS_FOR_A_WITNESS);
    for column in compared.chain(term.as_column().map(Scalar::from)) {
        // These folds are false or NULL over no rows.
        if let Some(Definition::Fold(fold)) = form.definition_of(&column)
            && !matches!(fold.kind, Kind::Total | Kind::CountTo(_))
            && !fold.select.rows.iter().any(|&row| form.is_of_any_key(row))
        {
            for &row in &fold.select.rows {
                found.push((row, &fold.select.filter[..]));
                found.extend(form.range(row).candidates.iter().map(|all| (all.row, &all.filter[..])));
                if let Some(Definition::Moved { value, .. }) = form.definition_of(&form.range(row).member) {
                    found.extend(value.conjuncts().iter().flat_map(|term| witnesses(form, term)));
                }
            }
        }
    }
    found
}

/// Whether `term` says that one of a key's rows is of a later day than another.
fn needs_two_days(form: &Form, term: &Scalar) -> bool {
    let is_picked_date = |it| form.as_picked(it).is_some_and(|(pick, own)| form.date_of(own) == Some(pick));
    let slacks = Linear::inequalities(term).unwrap_or_default();
    slacks.iter().any(|slack| {
        slack.constant < 0
            && slack.as_difference().is_some_and(|(a, b)| is_picked_date(a) && is_picked_date(b))
    })
}
