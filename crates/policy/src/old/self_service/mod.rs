//! The allow-list: what a researcher may ask without a steward.
//!
//! Rows may be filtered, joined on the patient, and worked on within one patient. They may then be counted, and
//! plainly bounded values summed or averaged, by keys with small domains. The cells may be filtered, joined,
//! ranked and computed with. Whatever this file does not name is refused.

mod bounds;
mod failures;
mod identifiers;

use std::fmt::Display;

use trefoil_schema::{Privacy, Schema, TablePrivacy};
use trefoil_sql::{
    Aggregate, AggregateFunction, ColumnId, Comparison, JoinKind, Rel, Scalar, SqlError, Type, simplify,
};

use crate::old::{Result, refusal};
use bounds::Bounds;
use failures::Failures;
pub(crate) use failures::check_faults;
use identifiers::Identifiers;

/// The most values that one key may have: enough for a formulary or for months, and too few for days.
const MAX_KEY_VALUES: f64 = 4096.0;

/// Refuses `rel` unless it is on the allow-list.
pub(crate) fn check(rel: &Rel, schema: &Schema, suppresses: bool) -> Result<()> {
    let (identifiers, failures, bounds) = Default::default();
    AllowList { schema, suppresses, identifiers, failures, bounds }.relation(rel).map(drop)
}

/// A refusal that says how to stay within self-service, and what to ask for otherwise.
fn needs_steward(why: impl Display, instead: &str) -> SqlError {
    let help = format!(
        "{instead}. Or ask a steward: to sign a study, or this query or a template of it (`trefoil steward approve`), \
         or to release the result (`trefoil query --for-release`)"
    );
    refusal(format!("self-service does not allow {why}"), help)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Each row is about one patient.
    Rows,
    /// Aggregates over many patients, and constants.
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
    fn relation(&mut self, node: &Rel) -> Result<Kind> {
        let inputs =
            node.inputs().into_iter().map(|input| self.relation(input)).collect::<Result<Vec<_>>>()?;
        if !inputs.contains(&Kind::Rows) && !matches!(node, Rel::Scan { .. }) {
            return of_cells(node, self.suppresses);
        }
        if inputs.contains(&Kind::Cells) {
            let instead = "put the constants, or the aggregate's value, into the query's conditions";
            return Err(needs_steward(
                "rows to be combined with an aggregate or with a list of rows",
                instead,
            ));
        }
        let kind = self.of_rows(node)?;
        self.identifiers.follow(node, self.schema)?;
        self.failures.check(node, self.schema)?;
        self.bounds.follow(node, self.schema);
        Ok(kind)
    }

    fn of_rows(&self, node: &Rel) -> Result<Kind> {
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
                    "partition it by the patient",
                ));
            }
            Rel::Aggregate { input, keys, .. } if self.identifiers.isolate(keys, input, self.schema) => {}
            Rel::Aggregate { keys, aggregates, .. } => {
                keys.iter().try_for_each(|&key| self.key(key))?;
                aggregates.iter().try_for_each(|(_, aggregate)| self.aggregate(aggregate))?;
                return Ok(Kind::Cells);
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
        Ok(Kind::Rows)
    }

    fn scan(&self, table: usize, columns: &[(ColumnId, usize)]) -> Result<()> {
        let table = &self.schema.tables[table];
        if table.privacy == TablePrivacy::Sensitive {
            return Err(needs_steward(format!("the sensitive table {}", table.name), "leave it out"));
        }
        if table.patient_column().is_none() {
            let instead = "have the schema declare whom its rows are about";
            return Err(needs_steward(
                format!("the table {}, which has no patient column", table.name),
                instead,
            ));
        }
        let mut read = columns.iter().map(|&(_, place)| &table.columns[place]);
        match read.find(|column| column.privacy == Privacy::Sensitive) {
            Some(column) => {
                Err(needs_steward(format!("the sensitive column {}", column.name), "leave it out"))
            }
            None => Ok(()),
        }
    }

    fn key(&self, key: ColumnId) -> Result<()> {
        self.identifiers.refuse_as(key, "a key without the patient")?;
        if self.bounds.of(&key.into()).values > MAX_KEY_VALUES {
            let instead = "group by bands (CASE, a year or a month, a quotient), or list the values with IN";
            return Err(needs_steward(
                format!("a key with more than {MAX_KEY_VALUES} possible values"),
                instead,
            ));
        }
        Ok(())
    }

    fn aggregate(&self, aggregate: &Aggregate) -> Result<()> {
        use AggregateFunction::*;
        match aggregate.function {
            Count => Ok(()),
            Max if aggregate.is_scale() => Ok(()),
            Min | Max if aggregate.argument.ty() == Type::Boolean => Ok(()),
            Sum | Avg | Variance { .. } => {
                if aggregate.distinct || !self.bounds.is_plain_measure(&aggregate.argument) {
                    let instead = "take a stored amount, a count, the days between two dates, or 0 and 1, with no weights";
                    return Err(needs_steward(
                        "a sum or a mean of a value that is not plainly bounded",
                        instead,
                    ));
                }
                Ok(())
            }
            _ => Err(needs_steward(
                "a minimum, a maximum or a percentile, which is one patient's own value",
                "take a mean, or count by bands",
            )),
        }
    }
}

fn of_cells(node: &Rel, suppresses: bool) -> Result<Kind> {
    match node {
        Rel::Aggregate { .. } | Rel::Join { kind: JoinKind::Group(_), .. } => {
            Err(needs_steward("an aggregate of aggregates", "aggregate the rows in one step"))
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
fn matches_once(cells: &Rel, on: &Scalar) -> bool {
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
