//! The allow-list: what a researcher may ask without a steward.
//!
//! Rows may be filtered, joined on the patient or to a short list, and worked on within one patient. They may then be
//! counted, and plainly bounded values summed, averaged or ranked, by any keys but identifiers. The cells may be
//! computed with freely. Whatever this file does not name is refused.

mod bounds;
mod failures;
mod identifiers;
mod repeats;

use std::fmt::Display;

use trefoil_schema::{Schema, TablePrivacy};
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, Comparison, JoinKind, Places, Rel, Scalar, SqlError, Type,
    simplify,
};

use crate::refusal;
pub(crate) use bounds::Bounds;
use failures::Failures;
pub(crate) use failures::check_faults;
use identifiers::Identifiers;
use repeats::Repeats;
pub(crate) use repeats::{MAX_LIST_ROWS, has_events};

/// Refuses `rel` unless it is on the allow-list.
pub(crate) fn check(rel: &Rel, schema: &Schema, places: &Places, suppresses: bool) -> crate::Result<()> {
    let (identifiers, failures, bounds) = Default::default();
    let checked = AllowList { schema, suppresses, identifiers, failures, bounds }.relation(rel);
    checked
        .map(drop)
        .map_err(|Refused { error, at }| SqlError { span: at.and_then(|it| places.of(&it)), ..error })
}

/// A refusal, and the expression that has caused it.
struct Refused {
    error: SqlError,
    at: Option<Box<Scalar>>,
}

type Result<T> = std::result::Result<T, Refused>;

impl Refused {
    /// Points at `value`, unless a part of it is known to be the cause.
    fn at(self, value: &Scalar) -> Refused {
        Refused { at: self.at.or_else(|| Some(Box::new(value.clone()))), ..self }
    }
}

/// A refusal that says how to stay within self-service, and what to ask for otherwise.
fn needs_steward(why: impl Display, instead: &str) -> Refused {
    let help = format!(
        "{instead}. Or ask a steward: to sign a study, or this query or a template of it (`trefoil steward approve`), \
         or to release the result (`trefoil query --for-release`)"
    );
    Refused { error: refusal(format!("self-service does not allow {why}"), help), at: None }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Each row is about one patient.
    Rows,
    /// A few rows of constants.
    List,
    /// Aggregates over many patients, and any other constants.
    Cells,
}

struct AllowList<'a> {
    schema: &'a Schema,
    suppresses: bool,
    identifiers: Identifiers<'a>,
    failures: Failures,
    bounds: Bounds,
}

impl AllowList<'_> {
    fn relation(&mut self, node: &Rel) -> Result<(Kind, Repeats)> {
        use Kind::{Cells, List, Rows};
        let (inputs, repeats): (Vec<_>, Vec<_>) =
            node.inputs().into_iter().map(|input| self.relation(input)).collect::<Result<_>>()?;
        let kind = match (node, &inputs[..]) {
            (Rel::Values { rows, .. }, _) => {
                self.follow(node).map(|()| if rows.len() <= MAX_LIST_ROWS { List } else { Cells })
            }
            _ if inputs.iter().all(|it| *it == Rows) => self.of_rows(node),
            _ if !inputs.contains(&Rows) => of_cells(node, self.suppresses),
            (Rel::Join { kind: kind @ JoinKind::Inner, .. }, [List, Rows])
            | (Rel::Join { kind, .. }, [Rows, List])
                if *kind != JoinKind::Full =>
            {
                self.follow(node).map(|()| Rows)
            }
            _ => Err(needs_steward(
                format!(
                    "rows to be combined with an aggregate, or with a list unless they are joined to it and it has at most {MAX_LIST_ROWS} rows"
                ),
                "put the aggregate's value into the query's conditions, or join the list to the groups",
            )),
        };
        let with_repeats = |kind| {
            Ok((
                kind,
                if inputs.contains(&Rows) {
                    Repeats::of(node, repeats, &self.identifiers, self.schema)?
                } else {
                    Repeats::default()
                },
            ))
        };
        let read =
            || node.scalars().first().copied().cloned().or(node.columns_read().first().map(|&id| id.into()));
        kind.and_then(with_repeats).map_err(|refused| refused.at(&read().unwrap_or(Scalar::TRUE)))
    }

    /// Checks the node's expressions, and notes what is known of the columns that it makes.
    fn follow(&mut self, node: &Rel) -> Result<()> {
        self.identifiers.follow(node, self.schema)?;
        self.failures.check(node, self.schema)?;
        self.bounds.follow(node, self.schema);
        Ok(())
    }

    fn of_rows(&mut self, node: &Rel) -> Result<Kind> {
        let mut kind = Kind::Rows;
        match node {
            Rel::Scan { table, columns } => self.scan(*table, columns)?,
            Rel::Filter { .. } | Rel::Project { .. } | Rel::UnionAll { .. } => {}
            Rel::Join { right, on, .. } if self.identifiers.link(on, &right.columns()) => {}
            Rel::Join { .. } => {
                return Err(needs_steward(
                    "a join or a subquery that is not on the patient",
                    "add an equality of the two sides' patients",
                ));
            }
            Rel::Window { input, partition, .. }
                if self.identifiers.isolate(partition, input, self.schema) => {}
            Rel::Window { .. } => {
                return Err(needs_steward(
                    "a window over the rows of many patients",
                    "partition it by the patient. MODE, ARG_MIN and ARG_MAX of many patients are such windows too; \
                     for a mode, group by the value and order by the count",
                ));
            }
            Rel::Aggregate { input, keys, .. } if self.identifiers.isolate(keys, input, self.schema) => {}
            Rel::Aggregate { keys, aggregates, .. } => {
                keys.iter()
                    .try_for_each(|&key| self.identifiers.refuse_as(key, "a key without the patient"))?;
                aggregates
                    .iter()
                    .try_for_each(|(_, of)| self.aggregate(of).map_err(|it| it.at(&of.argument)))?;
                kind = Kind::Cells;
            }
            Rel::Sort { offset: 0, limit: None, .. } => {}
            Rel::Shared { .. } => unreachable!("the policy is given copies"),
            Rel::Sort { .. } | Rel::Values { .. } => {
                return Err(needs_steward(
                    "LIMIT or OFFSET on rows; only aggregates may leave",
                    "aggregate the rows first",
                ));
            }
        }
        self.follow(node).map(|()| kind)
    }

    fn scan(&self, table: usize, columns: &[(ColumnId, usize)]) -> Result<()> {
        let table = &self.schema.tables[table];
        // The checks read the patient, whether or not the query does.
        if table.privacy == TablePrivacy::Sensitive
            || table.patient_column().is_some_and(|it| table.columns[it].is_sensitive)
        {
            return Err(needs_steward(format!("the sensitive table {}", table.name), "leave it out"));
        }
        if table.patient_column().is_none() {
            let instead = "have the schema declare whom its rows are about";
            return Err(needs_steward(
                format!("the table {}, which has no patient column", table.name),
                instead,
            ));
        }
        match columns.iter().find(|(_, place)| table.columns[*place].is_sensitive) {
            Some(&(id, place)) => Err(needs_steward(
                format!("the sensitive column {}", table.columns[place].name),
                "leave it out",
            )
            .at(&id.into())),
            None => Ok(()),
        }
    }

    fn aggregate(&self, aggregate: &Aggregate) -> Result<()> {
        use AggregateFunction::*;
        match aggregate.function {
            Count => Ok(()),
            Max if aggregate.is_scale() => Ok(()),
            Min | Max if aggregate.argument.ty() == Type::Boolean => Ok(()),
            Min | Max => Err(needs_steward(
                "a minimum or a maximum, which is one patient's own value",
                "take a percentile or a mean, or count by bands",
            )),
            PercentileDisc { .. } | PercentileCont { .. } if self.bounds.of(&aggregate.argument).is_mixed => {
                Err(needs_steward(
                    "a percentile of a choice among several values",
                    "take a mean, or count by bands",
                ))
            }
            Sum | Avg | Variance { .. } | PercentileDisc { .. } | PercentileCont { .. } => {
                if aggregate.distinct || !self.bounds.is_plain_measure(&aggregate.argument) {
                    let instead = "take a stored amount, a count, the days between two dates, or a score of up to 255 points";
                    return Err(needs_steward(
                        "a sum, a mean or a percentile of a value that is not plainly bounded",
                        instead,
                    ));
                }
                Ok(())
            }
        }
    }
}

fn of_cells(node: &Rel, suppresses: bool) -> Result<Kind> {
    match node {
        Rel::Join { kind: JoinKind::Group(_), .. } => {
            Err(needs_steward("a subquery that sums up other groups", "use a window, or a GROUP BY"))
        }
        Rel::Sort { offset: 1.., .. } => Err(needs_steward("OFFSET", "use LIMIT alone")),
        Rel::Join { kind: JoinKind::Single, right, on, .. } if suppresses && !matches_once(right, on) => {
            Err(needs_steward(
                "a scalar subquery that could fail on a second row that is left out",
                "compare each of its keys with a value",
            ))
        }
        _ => Ok(Kind::Cells),
    }
}

/// Whether `on` matches one of some `cells` at most, given the keys that their own filters have fixed.
pub(crate) fn matches_once(cells: &Rel, on: &Scalar) -> bool {
    let columns = cells.columns();
    let fixed = columns.iter().filter(|&&id| is_fixed(cells, &id.into()));
    let equalities = fixed.map(|&id| Scalar::null(id.ty()).compare(Comparison::Eq, id.into()));
    cells.matches_once(&Scalar::And(equalities.chain(on.conjuncts().iter().cloned()).collect()))
}

/// The conditions that leave a truth value, or a choice among constants, one value. A filter has them in this form.
fn ways_to_fix(value: &Scalar) -> Vec<Scalar> {
    let mut ways = vec![value.clone().is_null()];
    if value.ty() == Type::Boolean {
        ways.extend([value.clone(), !value.clone()]);
    }
    if let Scalar::Case { branches, otherwise } = value {
        let labels =
            branches.iter().map(|(_, then)| then).chain([&**otherwise]).filter(|it| it.columns().is_empty());
        ways.extend(labels.map(|label| value.clone().compare(Comparison::Eq, label.clone())));
        ways.extend(
            branches.first().filter(|(_, then)| then.columns().is_empty()).map(|(when, _)| when.clone()),
        );
    }
    ways.into_iter().map(simplify).filter(|way| !way.columns().is_empty()).collect()
}

/// Whether a filter has left `value` one value in all the rows of `rel`.
fn is_fixed(rel: &Rel, value: &Scalar) -> bool {
    match rel {
        Rel::Filter { input, predicate } => {
            let fixes = |term: &Scalar| matches!(term, Scalar::Compare(Comparison::Eq, a, b) if **a == *value && b.columns().is_empty());
            let is_required =
                |way: &Scalar| way.conjuncts().iter().all(|term| predicate.conjuncts().contains(term));
            predicate.conjuncts().iter().any(fixes)
                || ways_to_fix(value).iter().any(is_required)
                || is_fixed(input, value)
        }
        Rel::Project { input, columns } => {
            let value = value.clone().inline(columns);
            value.columns().is_empty() || is_fixed(input, &value)
        }
        Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. } => false,
        Rel::Join { kind: JoinKind::Inner, left, right, .. } => {
            is_fixed(left, value) || is_fixed(right, value)
        }
        _ => rel.inputs().first().is_some_and(|input| is_fixed(input, value)),
    }
}

fn each<T, R>(columns: &[(ColumnId, T)], find: impl Fn(&T) -> Result<R>) -> Result<Vec<(ColumnId, R)>> {
    columns.iter().map(|(id, definition)| Ok((*id, find(definition)?))).collect()
}
