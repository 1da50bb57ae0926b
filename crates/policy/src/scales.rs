//! A sum of `numeric`s has the greatest scale of its terms, and that shows in the digits of a mean or a quotient.
//!
//! So `SUM(CASE WHEN rare THEN ROUND(x, 22) ELSE x END) / 7` has a maximum in it that rests on the rare rows alone.
//! Self-service allows no maximum, and counts the patients behind each scale that a condition can choose.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_sql::{Aggregate, Arithmetic, ColumnId, Comparison, Function, JoinKind, Rel, Scalar, Type};

use crate::counting::{Counted, Counts};
use crate::{Guard, unless_zero};

/// The constants among which a condition chooses a scale. What a quotient adds to them is not known here.
type Choices = BTreeSet<u8>;

/// The choices for each column that has been made so far, taken as a scale.
#[derive(Default)]
pub(crate) struct Scales(BTreeMap<ColumnId, Choices>);

impl Scales {
    /// Notes the columns that `node` makes.
    pub fn follow(&mut self, node: &Rel) {
        let made: Vec<(ColumnId, Choices)> = match node {
            Rel::Project { columns, .. } => columns.iter().map(|(id, value)| (*id, self.of(value))).collect(),
            Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => {
                aggregates.iter().map(|(id, aggregate)| (*id, self.of(&aggregate.argument))).collect()
            }
            Rel::Window { functions, .. } => {
                functions.iter().map(|(id, function)| (*id, self.one_of(function.scalars()))).collect()
            }
            Rel::UnionAll { columns, .. } => {
                let united = |ids: &[ColumnId]| ids.iter().flat_map(|&id| self.of(&id.into())).collect();
                columns.iter().map(|(id, sources)| (*id, united(sources))).collect()
            }
            _ => Vec::new(),
        };
        self.0.extend(made);
    }

    fn of(&self, scale: &Scalar) -> Choices {
        match scale {
            Scalar::Literal(..) if scale.ty().is_number() => {
                scale.as_number().and_then(|number| u8::try_from(number).ok()).into_iter().collect()
            }
            Scalar::Column(id) => self.0.get(id).cloned().unwrap_or_default(),
            Scalar::Case { branches, otherwise } => {
                self.one_of(branches.iter().map(|(_, then)| then).chain([&**otherwise]))
            }
            Scalar::Arithmetic(Arithmetic::Add, ..) => self.combined(scale.children(), u8::saturating_add),
            Scalar::Call(Function::Greatest, all) => self.combined(all, u8::max),
            Scalar::Call(Function::Scale(operation), all) => {
                self.combined(&all[operation.arguments()..], u8::max)
            }
            Scalar::Call(Function::RowScale | Function::Tagged, operands) => self.of(&operands[1]),
            Scalar::Call(Function::Tag, tagged) => self.of(&tagged[0]),
            _ => Choices::new(),
        }
    }

    fn one_of<'s>(&self, scales: impl IntoIterator<Item = &'s Scalar>) -> Choices {
        scales.into_iter().flat_map(|scale| self.of(scale)).collect()
    }

    fn combined<'s>(&self, scales: impl IntoIterator<Item = &'s Scalar>, by: fn(u8, u8) -> u8) -> Choices {
        let each = scales.into_iter().map(|scale| self.of(scale)).filter(|choices| !choices.is_empty());
        each.reduce(|a, b| a.iter().flat_map(|&a| b.iter().map(move |&b| by(a, b))).collect())
            .unwrap_or_default()
    }
}

impl Guard<'_> {
    /// The supports of a greatest scale, besides those of the aggregate that it rounds, without which it is never read.
    pub(crate) fn supports_of_scale(
        &mut self,
        counts: &mut Counts,
        who: Counted<'_>,
        of: &Aggregate,
    ) -> Vec<ColumnId> {
        let choices = self.scales.of(&of.argument);
        if !self.is_self_service || choices.len() < 2 {
            return Vec::new();
        }
        // The default in `COALESCE(x, 0.0)` may well be needed for a few, which must not hide the mean of many.
        let rows = match choices.len() {
            2 => Scalar::all(self.contributions(of).conditions()),
            _ => of.filter.clone(),
        };
        let support = |scale: u8| {
            let reaches = of.argument.clone().compare(Comparison::Ge, Scalar::integer(scale.into()));
            let count = self.count(counts, who, Scalar::all([rows.clone(), reaches]));
            self.find_or_add(&mut counts.supports, unless_zero(count), Type::Integer)
        };
        choices.into_iter().skip(1).map(support).collect()
    }
}
