//! Operators on public rows, carried out in the clear.
//!
//! Each gives `None` if it leaves the work to a circuit: an expression fails or is a double, or the rows are too many.
//! Expressions are evaluated by the rules that fold constants, so they mean what they mean everywhere else.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use super::simplify::simplify;
use crate::{Aggregate, AggregateFunction, ColumnId, ColumnSet, Constant, JoinKind, Rel, Scalar, SortKey};

/// The most pairs that a join may look at.
const MAX_PAIRS: usize = 1 << 20;

const TRUE: Constant = Constant::Number(1);
const FALSE: Constant = Constant::Number(0);

pub(super) type Row = Vec<Constant>;

/// The rows of `node`, if all its inputs are public and it can be done here.
pub(super) fn evaluate(node: &Rel) -> Option<Rel> {
    let inputs: Vec<Public> = node.inputs().into_iter().map(Public::of).collect::<Option<_>>()?;
    match (node, &inputs[..]) {
        (Rel::Filter { predicate, .. }, [input]) => input.filter(predicate),
        (Rel::Project { columns, .. }, [input]) => input.project(columns),
        (Rel::Aggregate { keys, aggregates, .. }, [input]) => input.aggregate(keys, aggregates),
        (Rel::UnionAll { columns, .. }, _) => union(columns, &inputs),
        (Rel::Join { kind, on, .. }, [left, right]) => left.join(kind, right, on),
        (&Rel::Sort { ref keys, offset, limit, .. }, [input]) if offset > 0 || limit.is_some() => {
            Some(input.page(keys, offset, limit))
        }
        // The planners must see public rows, however many uses they have.
        (Rel::Shared { source, columns }, _) => Public::of(&source.rel)?
            .project(&Vec::from_iter(columns.iter().map(|&(id, own)| (id, own.into())))),
        _ => None,
    }
}

/// Rows that everybody knows.
pub(super) struct Public<'a> {
    pub columns: &'a [ColumnId],
    pub rows: &'a [Row],
}

fn union(columns: &[(ColumnId, Vec<ColumnId>)], inputs: &[Public]) -> Option<Rel> {
    let mut rows = Vec::new();
    for (place, input) in inputs.iter().enumerate() {
        let sources: Vec<Scalar> = columns.iter().map(|(_, sources)| sources[place].into()).collect();
        rows.extend(input.evaluate(&sources)?);
    }
    Some(Rel::Values { columns: columns.iter().map(|(id, _)| *id).collect(), rows })
}

impl<'a> Public<'a> {
    pub fn of(rel: &'a Rel) -> Option<Public<'a>> {
        match rel {
            Rel::Values { columns, rows } => Some(Public { columns, rows }),
            Rel::Sort { input, offset: 0, limit: None, .. } => Public::of(input),
            _ => None,
        }
    }

    fn place(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| *column == id)
    }

    /// `scalar`, with this table's columns replaced by their values in `row`.
    pub fn bind(&self, scalar: &Scalar, row: &Row) -> Scalar {
        simplify(
            scalar.clone().substitute(&|id| Some(Scalar::Literal(row[self.place(id)?].clone(), id.ty()))),
        )
    }

    /// The value of `scalar` in `row`. The cases other than the last only save copying long lists for each row.
    pub fn value(&self, scalar: &Scalar, row: &Row) -> Option<Constant> {
        trefoil_budget::spend(1);
        match scalar {
            Scalar::Column(id) => Some(row[self.place(*id)?].clone()),
            Scalar::InList(tested, list) => Some(match self.value(tested, row)? {
                Constant::Null => Constant::Null,
                value => Constant::Number(list.binary_search(&value).is_ok().into()),
            }),
            Scalar::Not(term) => Some(match self.value(term, row)? {
                Constant::Null => Constant::Null,
                value => Constant::Number((value == FALSE).into()),
            }),
            Scalar::And(terms) => self.connect(terms, row, [FALSE, TRUE]),
            Scalar::Or(terms) => self.connect(terms, row, [TRUE, FALSE]),
            _ => match self.bind(scalar, row) {
                Scalar::Literal(value, _) => Some(value),
                _ => None,
            },
        }
    }

    /// AND or OR: one `decisive` term settles it, whatever the others are.
    fn connect(&self, terms: &[Scalar], row: &Row, [decisive, neutral]: [Constant; 2]) -> Option<Constant> {
        let mut outcome = Some(neutral);
        for term in terms {
            match self.value(term, row) {
                Some(value) if value == decisive => return Some(decisive),
                Some(Constant::Null) => outcome = outcome.and(Some(Constant::Null)),
                Some(_) => {}
                None => outcome = None,
            }
        }
        outcome
    }

    /// The values of `scalars` in each row.
    pub fn evaluate<'s>(&self, scalars: impl IntoIterator<Item = &'s Scalar> + Clone) -> Option<Vec<Row>> {
        let values = |row| scalars.clone().into_iter().map(|scalar| self.value(scalar, row)).collect();
        self.rows.iter().map(values).collect()
    }

    /// The two sides of each equality in `on` that has this table on its second side.
    pub fn equalities<'s>(&self, on: &'s Scalar) -> (Vec<&'s Scalar>, Vec<&'s Scalar>) {
        let columns: ColumnSet = self.columns.iter().copied().collect();
        on.conjuncts().iter().filter_map(|term| term.as_equality_with(&columns)).unzip()
    }

    fn filter(&self, predicate: &Scalar) -> Option<Rel> {
        let verdicts = self.evaluate([predicate])?;
        let kept = self.rows.iter().zip(verdicts).filter(|(_, verdict)| verdict[0] == TRUE);
        Some(Rel::Values { columns: self.columns.to_vec(), rows: kept.map(|(row, _)| row.clone()).collect() })
    }

    fn project(&self, columns: &[(ColumnId, Scalar)]) -> Option<Rel> {
        let rows = self.evaluate(columns.iter().map(|(_, value)| value))?;
        Some(Rel::Values { columns: columns.iter().map(|(id, _)| *id).collect(), rows })
    }

    fn aggregate(&self, keys: &[ColumnId], aggregates: &[(ColumnId, Aggregate)]) -> Option<Rel> {
        let mut groups: BTreeMap<Row, Vec<&Row>> = BTreeMap::new();
        if keys.is_empty() {
            groups.insert(Vec::new(), Vec::new());
        }
        let scalars: Vec<Scalar> = keys.iter().map(|&key| key.into()).collect();
        for (key, row) in self.evaluate(&scalars)?.into_iter().zip(self.rows) {
            groups.entry(key).or_default().push(row);
        }
        let mut rows = Vec::new();
        for (mut row, members) in groups {
            for (_, aggregate) in aggregates {
                row.push(self.total(aggregate, &members)?);
            }
            rows.push(row);
        }
        let columns = keys.iter().copied().chain(aggregates.iter().map(|(id, _)| *id)).collect();
        Some(Rel::Values { columns, rows })
    }

    fn total(&self, aggregate: &Aggregate, rows: &[&Row]) -> Option<Constant> {
        let mut values = Vec::new();
        for row in rows {
            if self.value(&aggregate.filter, row)? == TRUE {
                values.push(self.value(&aggregate.argument, row)?);
            }
        }
        values.retain(|value| *value != Constant::Null);
        if aggregate.distinct {
            values = BTreeSet::from_iter(values).into_iter().collect();
        }
        let add = |sum: i128, value: &Constant| match value {
            Constant::Number(number) => sum.checked_add(*number),
            _ => None,
        };
        match aggregate.function {
            AggregateFunction::Count => Some(Constant::Number(values.len() as i128)),
            _ if values.is_empty() => Some(Constant::Null),
            AggregateFunction::Min => values.into_iter().min(),
            AggregateFunction::Max => values.into_iter().max(),
            AggregateFunction::Sum => values.iter().try_fold(0, add).map(Constant::Number),
            _ => None,
        }
    }

    /// The order is stated again, since at the root it is that of the answer.
    fn page(&self, keys: &[SortKey], offset: u64, limit: Option<u64>) -> Rel {
        let places: Vec<_> = keys.iter().filter_map(|key| Some((key, self.place(key.column)?))).collect();
        let mut rows: Vec<&Row> = self.rows.iter().collect();
        rows.sort_by(|a, b| {
            let mut orders = places.iter().map(|&(key, place)| compare(key, &a[place], &b[place]));
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        });
        let rows = rows.into_iter().skip(offset as usize).take(limit.map_or(usize::MAX, |it| it as usize));
        let input = Box::new(Rel::Values { columns: self.columns.to_vec(), rows: rows.cloned().collect() });
        Rel::Sort { input, keys: keys.to_vec(), offset: 0, limit: None }
    }

    fn join(&self, kind: &JoinKind, right: &Public, on: &Scalar) -> Option<Rel> {
        let both = [self.columns, right.columns].concat();
        let pairs = Public { columns: &both, rows: &[] };
        let mut rows = Vec::new();
        for (row, mut matches) in self.rows.iter().zip(self.matches(right, on, &pairs)?) {
            let with = |more: Vec<Constant>| [row.clone(), more].concat();
            match kind {
                JoinKind::Single if matches.len() > 1 => return None,
                JoinKind::Left | JoinKind::Single if matches.is_empty() => {
                    rows.push(with(vec![Constant::Null; right.columns.len()]));
                }
                JoinKind::Inner | JoinKind::Left | JoinKind::Single => rows.append(&mut matches),
                JoinKind::Semi => rows.extend((!matches.is_empty()).then(|| row.clone())),
                JoinKind::Anti => rows.extend(matches.is_empty().then(|| row.clone())),
                JoinKind::Mark(_) => rows.push(with(vec![Constant::Number((!matches.is_empty()).into())])),
                JoinKind::Group(aggregates) => {
                    let matches: Vec<&Row> = matches.iter().collect();
                    let totals = aggregates.iter().map(|(_, aggregate)| pairs.total(aggregate, &matches));
                    rows.push(with(totals.collect::<Option<_>>()?));
                }
                JoinKind::Full => return None,
            }
        }
        let added = match kind {
            JoinKind::Full => return None,
            JoinKind::Semi | JoinKind::Anti => Vec::new(),
            JoinKind::Mark(mark) => vec![*mark],
            JoinKind::Group(aggregates) => aggregates.iter().map(|(id, _)| *id).collect(),
            JoinKind::Inner | JoinKind::Left | JoinKind::Single => right.columns.to_vec(),
        };
        Some(Rel::Values { columns: [self.columns, &added].concat(), rows })
    }

    /// For each of our rows, the pairs that it is in. They have the columns of `pairs`.
    fn matches(&self, right: &Public, on: &Scalar, pairs: &Public) -> Option<Vec<Vec<Row>>> {
        let (ours, theirs) = right.equalities(on);
        let mut index: BTreeMap<Row, Vec<&Row>> = BTreeMap::new();
        for (key, row) in right.evaluate(theirs)?.into_iter().zip(right.rows) {
            index.entry(key).or_default().push(row);
        }
        let keys = self.evaluate(ours)?;
        let partners = |key| index.get(key).map_or(&[][..], Vec::as_slice);
        if keys.iter().map(|key| partners(key).len()).sum::<usize>() > MAX_PAIRS {
            return None;
        }
        let mut matches = vec![Vec::new(); self.rows.len()];
        for ((row, key), found) in self.rows.iter().zip(&keys).zip(&mut matches) {
            for other in partners(key) {
                let pair = [&row[..], other].concat();
                if pairs.value(on, &pair)? == TRUE {
                    found.push(pair);
                }
            }
        }
        Some(matches)
    }
}

fn compare(key: &SortKey, a: &Constant, b: &Constant) -> Ordering {
    let is_reversed = if [a, b].contains(&&Constant::Null) { !key.nulls_first } else { key.descending };
    if is_reversed { b.cmp(a) } else { a.cmp(b) }
}
