//! Counts the patients behind each aggregate, and carries the verdict to the answer.

use std::collections::BTreeSet;

use trefoil_sql::{Aggregate, AggregateFunction, Comparison, Type, simplify};

use super::identifiers::misuse;
use super::*;

impl Guard<'_> {
    /// An aggregate or a group join that makes cells of rows about `patients`.
    pub(super) fn release(
        &mut self,
        mut node: Rel,
        patients: &[Patient],
        is_shown: bool,
    ) -> Result<(Rel, Known)> {
        if let Some(name) = node.columns().iter().find_map(|id| self.identifiers.get(id)) {
            return Err(misuse(name, "the value of an aggregate over many patients"));
        }
        if patients.is_empty() {
            let help = "join its table on an identifier to one that has the patient; the schema's first index names that";
            return Err(refusal("the patients behind an aggregate cannot be counted", help));
        }
        let not_null = node.inputs().into_iter().flat_map(|input| input.not_null(self.schema)).collect();
        let (Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. }) =
            &mut node
        else {
            unreachable!("nothing else makes cells")
        };
        let mut too_few = Vec::new();
        for patient in patients {
            for count in counts(aggregates, patient, &not_null) {
                let known = aggregates.iter().find(|(_, aggregate)| *aggregate == count).map(|(id, _)| *id);
                let id = known.unwrap_or_else(|| self.ids.fresh(Type::Integer));
                aggregates.extend(known.is_none().then_some((id, count)));
                too_few.push(
                    Scalar::from(id)
                        .compare(Comparison::Lt, Scalar::integer(self.disclosure.min_cell.into())),
                );
            }
        }
        // Left out at once, a small cell cannot even raise an error.
        if is_shown && self.disclosure.suppresses {
            return Ok((node.filter(!Scalar::any(too_few)), Known::Cells(None)));
        }
        let small = node.materialize(Scalar::any(too_few), self.ids);
        Ok((node, Known::Cells(Some(small))))
    }

    /// An operator whose inputs are all cells.
    pub(super) fn of_cells(&mut self, mut node: Rel, inputs: &[Known]) -> (Rel, Known) {
        let flags: Vec<_> =
            inputs.iter().map(|input| if let Known::Cells(small) = input { *small } else { None }).collect();
        let mut small = flags.iter().flatten().next().copied();
        if small.is_some() && matches!(node, Rel::UnionAll { .. }) {
            let flags = flags.into_iter().map(|flag| flag.map_or(Scalar::FALSE, Scalar::from));
            small = Some(self.add_to_union(&mut node, flags.collect()));
        }
        small.into_iter().for_each(|small| pass_through(&mut node, small));
        (node, Known::Cells(small))
    }
}

/// The counts of `patient` that must all be large enough. One that another implies is left out.
fn counts(aggregates: &[(ColumnId, Aggregate)], patient: &Patient, not_null: &ColumnSet) -> Vec<Aggregate> {
    let (mut counts, mut conditions) = (Vec::new(), BTreeSet::new());
    for (_, aggregate) in aggregates {
        if aggregate.function == AggregateFunction::Count
            && aggregate.distinct
            && patient.is(&aggregate.argument)
        {
            counts.push(aggregate.clone());
        } else {
            let condition =
                simplify(Scalar::all([aggregate.filter.clone(), contributes(aggregate, not_null)]));
            conditions.insert(BTreeSet::from_iter(condition.into_conjuncts()));
        }
    }
    // The keys of a group tell about its patients too.
    conditions.insert(BTreeSet::new());
    let counted: Vec<_> =
        counts.iter().map(|count| count.filter.conjuncts().iter().cloned().collect()).collect();
    let is_implied = |terms: &&BTreeSet<Scalar>| {
        counted.iter().any(|other| terms.is_subset(other))
            || conditions.iter().any(|other| other != *terms && terms.is_subset(other))
    };
    counts.extend(conditions.iter().filter(|terms| !is_implied(terms)).map(|terms| Aggregate {
        function: AggregateFunction::Count,
        argument: patient.column.into(),
        distinct: true,
        filter: Scalar::all(terms.iter().cloned()),
    }));
    counts
}

/// Whether a row that passes an aggregate's filter really bears on its value.
fn contributes(aggregate: &Aggregate, not_null: &ColumnSet) -> Scalar {
    let value = &aggregate.argument;
    let present = match (aggregate.function, value.ty()) {
        (AggregateFunction::Max, Type::Boolean) => value.clone(),
        (AggregateFunction::Min, Type::Boolean) => !value.clone(),
        // Zeros are how `SUM(CASE WHEN rare THEN 1 ELSE 0 END)` would hide a small count.
        (function, ty) if ty.is_number() && function != AggregateFunction::Count => {
            value.clone().compare(Comparison::Ne, Scalar::integer(0).cast(ty))
        }
        _ if value.never_null(not_null) => Scalar::TRUE,
        _ => !value.clone().is_null(),
    };
    Scalar::all([present, is_from_the_row(value)])
}

/// In `CASE WHEN rare THEN charge ELSE -1 END`, the constant is no contribution either.
fn is_from_the_row(value: &Scalar) -> Scalar {
    let Scalar::Case { branches, otherwise } = value else { return Scalar::TRUE };
    let is_own = |value: &Scalar| Scalar::boolean(!value.columns().is_empty());
    let branches: Vec<_> = branches.iter().map(|(when, then)| (when.clone(), is_own(then))).collect();
    let has_own =
        branches.iter().map(|(_, own)| own).chain([&is_own(otherwise)]).any(|own| *own == Scalar::TRUE);
    if has_own { Scalar::Case { branches, otherwise: Box::new(is_own(otherwise)) } } else { Scalar::TRUE }
}
