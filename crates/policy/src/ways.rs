//! The ways by which columns get into a value.
//!
//! **The invariant.** Along one way, a column has one weight in every row that it passes in. So a sum is the sum of its ways'
//! sums, and self-service wants each way to be taken, and to be missed, by no patient or by enough. Types play no part in that.

use trefoil_sql::{Arithmetic, ColumnId, ColumnSet, Comparison, Function, Scalar};

use crate::constants::StandIn;
use crate::{Guard, coalesce};

/// One place at which a value is computed from a column, and is not merely chosen by it.
pub(crate) struct Way {
    pub column: ColumnId,
    /// The condition under which the column bears on the value there.
    pub passes: Scalar,
    /// Whether the value can be made without it, since it lies in one of several alternatives.
    pub is_optional: bool,
}

impl Guard<'_> {
    /// A column that is read twice has two ways, so that one which it always takes hides no other.
    pub(crate) fn ways_into(&self, value: &Scalar, not_null: &ColumnSet) -> Vec<Way> {
        match value {
            // A flag is a condition on its row, and an identifier only names it.
            _ if self.is_flag(value) || self.identifier_in(value).is_some() => return Vec::new(),
            &Scalar::Column(column) => return vec![Way { column, passes: Scalar::TRUE, is_optional: false }],
            _ => {}
        }
        let alternatives = alternatives(value);
        let is_choice = alternatives.is_some();
        let operands = alternatives.unwrap_or_else(|| operands(value, not_null)).into_iter();
        let through = |(operand, bears): (&Scalar, Scalar)| {
            self.ways_into(operand, not_null).into_iter().map(move |way| Way {
                passes: Scalar::all([bears.clone(), way.passes]),
                is_optional: is_choice || way.is_optional,
                ..way
            })
        };
        operands.flat_map(through).collect()
    }
}

/// If a `value` is one of several: each of them, with the condition under which it is chosen.
fn alternatives(value: &Scalar) -> Option<Vec<(&Scalar, Scalar)>> {
    Some(match value {
        Scalar::Case { branches, otherwise } => {
            let is_chosen = |at: usize| {
                let before = branches[..at].iter().map(|(when, _)| !coalesce(when.clone(), Scalar::FALSE));
                Scalar::all(before.chain(branches.get(at).map(|(when, _)| when.clone())))
            };
            let values = branches.iter().map(|(_, then)| then).chain([&**otherwise]);
            values.zip(0..).map(|(it, at)| (it, is_chosen(at))).collect()
        }
        Scalar::Call(Function::Coalesce, choices) => {
            let is_reached = |at: usize| Scalar::all(choices[..at].iter().map(|it| it.clone().is_null()));
            choices.iter().zip(0..).map(|(it, at)| (it, is_reached(at))).collect()
        }
        Scalar::Call(Function::Least | Function::Greatest, choices) => {
            choices.iter().map(|it| (it, it.clone().compare(Comparison::Eq, value.clone()))).collect()
        }
        // A number, or its opposite.
        Scalar::Call(Function::Abs, of) => {
            let has_sign = |how| of[0].clone().compare(how, Scalar::integer(0).cast(of[0].ty()));
            vec![(&of[0], has_sign(Comparison::Ge)), (&of[0], has_sign(Comparison::Le))]
        }
        _ => return None,
    })
}

/// The operands of a `value` that needs them all, each with the condition under which the others let it bear on the value.
fn operands<'s>(value: &'s Scalar, not_null: &ColumnSet) -> Vec<(&'s Scalar, Scalar)> {
    let operands = match value {
        Scalar::Call(Function::Tagged | Function::WithScale, operands) => vec![&operands[0]],
        _ => value.arguments(),
    };
    let admits = |other: &Scalar| match value {
        _ if other.columns().is_empty() => Scalar::TRUE,
        Scalar::Arithmetic(Arithmetic::Multiply, ..) => StandIn::Zero.is_own(other),
        _ if other.never_null(not_null) => Scalar::TRUE,
        _ => !other.clone().is_null(),
    };
    let others = |at| operands.iter().enumerate().filter(move |(place, _)| *place != at);
    let bears = |at| Scalar::all(others(at).map(|(_, other)| admits(other)));
    operands.iter().enumerate().map(|(at, it)| (*it, bears(at))).collect()
}
