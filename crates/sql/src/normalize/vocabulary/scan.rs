//! Reads one table of the vocabulary, under a condition.
//!
//! The file is asked for the rows of some keys, or for those that pass a rough test. Either is a superset of what the
//! condition wants, and the condition itself decides.

use std::ops::ControlFlow;

use trefoil_schema::{Datum, Table};
use trefoil_vocabulary::{Access, RowTest, TableStatistics, VocabularyFile};

use super::restriction::listed;
use super::{Resolver, Result};
use crate::normalize::clear::{Public, Row};
use crate::{ColumnId, Constant, Function, Pattern, Rel, Scalar, SqlError};

/// For one query: the rows that scans pass over, each times the size of its rough test. It is some 20 seconds' worth.
const MAX_SCANNED: u64 = 1 << 28;
/// The rows that the condition is evaluated for.
const MAX_EXAMINED: u64 = 1 << 23;
/// The memory of the rows that pass. Planning holds a few copies of them.
const MAX_KEPT_BYTES: u64 = 192 << 20;
/// Of a table with more rows, not even the codes are listed if the client can look them up.
const LARGE_ROWS: u64 = 1 << 14;
/// A rough test has at most this many terms.
const MAX_TERMS: usize = 32;
/// A search for a longer text finds no fewer rows.
const MAX_SOUGHT_BYTES: usize = 32;
/// A row that is found by its key costs as much as this many of a scan.
const KEY_COST: u64 = 8;

/// What a query has used of its bounds.
#[derive(Clone, Default)]
pub(crate) struct Spent {
    scanned: u64,
    examined: u64,
    kept_bytes: u64,
}

/// A scan of the vocabulary, with the filter above it.
pub(super) struct Scan<'a> {
    file: &'a VocabularyFile,
    statistics: TableStatistics,
    pub table: &'a Table,
    pub columns: &'a [(ColumnId, usize)],
    predicate: &'a Scalar,
}

impl<'a> Scan<'a> {
    pub fn of(rel: &'a Rel, &Resolver { schema, file, .. }: &Resolver<'a>) -> Result<Option<Scan<'a>>> {
        let (scan, predicate) = match rel {
            Rel::Filter { input, predicate } => (&**input, predicate),
            _ => (rel, &Scalar::TRUE),
        };
        let Rel::Scan { table, columns } = scan else { return Ok(None) };
        let Some(number) = table.checked_sub(schema.tables.len()) else { return Ok(None) };
        let table = &schema.references[number].table;
        Ok(Some(Scan { file, statistics: file.statistics(table)?, table, columns, predicate }))
    }

    /// The time to read it, in rows of a scan. One without a condition comes last, since it restricts nothing.
    pub fn cost(&self) -> u64 {
        let (cost, _) = self.access(&self.statistics);
        if self.is_whole() { cost.saturating_mul(4 * KEY_COST) } else { cost }
    }

    pub fn is_whole(&self) -> bool {
        *self.predicate == Scalar::TRUE
    }

    /// Whether it has no condition, and more rows than a circuit should hold.
    pub fn is_whole_and_large(&self) -> bool {
        self.is_whole() && self.statistics.rows > LARGE_ROWS
    }

    /// Whether no two rows of the table have the same value in the column at this place.
    pub fn is_unique_on(&self, place: usize) -> bool {
        self.statistics.indexed.contains(&(place, self.statistics.rows))
    }

    /// Its rows, in their order as values.
    pub fn read(&self, spent: &mut Spent) -> Result<Rel> {
        let (ids, places): (Vec<ColumnId>, Vec<usize>) = self.columns.iter().copied().unzip();
        let (cost, access) = self.access(&self.statistics);
        if let Access::Scan(test) = &access {
            spent.scanned = spent.scanned.saturating_add(cost.saturating_mul(size(test).max(1) as u64));
        }
        if !spent.is_within_bounds() {
            return Err(self.too_many_rows());
        }
        let (mut rows, mut is_decided) = (Vec::new(), true);
        let mut visit = |values: Vec<Datum>| {
            let types = places.iter().map(|&place| self.table.columns[place].ty);
            let row: Row = values.into_iter().zip(types).map(|(it, ty)| Constant::of(it, ty)).collect();
            let verdict = Public { columns: &ids, rows: &[] }.value(self.predicate, &row);
            is_decided &= verdict.is_some();
            spent.examined += 1;
            if verdict.is_none_or(|verdict| verdict == Constant::Number(1)) {
                spent.kept_bytes += bytes_of(&row);
                rows.push(row);
            }
            if spent.is_within_bounds() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        if cost > 0 {
            self.file.read(self.table, &places, &access, &mut visit)?;
        }
        if !spent.is_within_bounds() {
            return Err(self.too_many_rows());
        }
        rows.sort();
        let rows = Rel::Values { columns: ids, rows };
        Ok(if is_decided { rows } else { rows.filter(self.predicate.clone()) })
    }

    pub fn too_many_rows(&self) -> SqlError {
        SqlError::new(format!("the query reads too many rows of the public table {}", self.table.name)).help(
            "put a condition on that table, or list the codes that are wanted in the column that it is joined to. \
             To show names for any codes, group by the codes too, and compute nothing from the names",
        )
    }

    /// The cheapest way to the rows, with its cost.
    fn access(&self, statistics: &TableStatistics) -> (u64, Access) {
        let mut best = (statistics.rows, Access::Scan(self.rough_test(self.predicate)));
        if self.predicate.conjuncts().contains(&Scalar::FALSE) {
            best.0 = 0;
        }
        for (id, list) in self.predicate.conjuncts().iter().filter_map(listed) {
            let indexed = statistics.indexed.iter().find(|(column, _)| Some(*column) == self.place(id));
            let Some(&(column, distinct_values)) = indexed else { continue };
            let rows_each = statistics.rows.div_ceil(distinct_values.max(1));
            let cost = (KEY_COST * list.len() as u64).saturating_mul(rows_each);
            // A long list makes no rough test, so a scan would examine every row.
            let cost = cost.min(statistics.rows.saturating_sub(1).max(1));
            if cost < best.0 {
                let keys = list.iter().filter_map(|key| self.datum(key, column)).collect();
                best = (cost, Access::Keys { column, keys });
            }
        }
        best
    }

    /// A test that every row passes of which `condition` is true.
    fn rough_test(&self, condition: &Scalar) -> RowTest {
        let test = match condition {
            Scalar::And(terms) => {
                let mut tests: Vec<RowTest> = terms.iter().map(|term| self.rough_test(term)).collect();
                tests.retain(|test| size(test) > 0);
                tests.sort_by_key(size);
                while tests.iter().map(size).sum::<usize>() > MAX_TERMS {
                    tests.pop();
                }
                Some(RowTest::All(tests))
            }
            Scalar::Or(terms) => any(terms.iter().map(|term| self.rough_test(term)).collect()),
            Scalar::Like(text, pattern) => self.search(text, longest_literal(pattern)),
            Scalar::Compare(crate::Comparison::Eq, text, other)
                if let (Scalar::Call(..), Scalar::Literal(Constant::Text(sought), _)) =
                    (&**text, &**other) =>
            {
                self.search(text, sought.as_bytes().to_vec())
            }
            _ => listed(condition).and_then(|(id, list)| {
                let column = self.place(id)?;
                let values = list.iter().take(MAX_TERMS + 1).map(|value| self.datum(value, column));
                any(values.map(|value| RowTest::Equals(column, value.unwrap_or(Datum::Null))).collect())
            }),
        };
        test.unwrap_or(RowTest::All(Vec::new()))
    }

    /// The test that `text`, a column in any case of letters, has these bytes in it.
    fn search(&self, text: &Scalar, bytes: Vec<u8>) -> Option<RowTest> {
        let column = match text {
            Scalar::Call(Function::Lower | Function::Upper, of) => of[0].as_column()?,
            _ => text.as_column()?,
        };
        let sought = String::from_utf8(bytes).ok()?;
        Some(RowTest::Contains(
            self.place(column)?,
            sought[..sought.floor_char_boundary(MAX_SOUGHT_BYTES)].into(),
        ))
    }

    fn place(&self, column: ColumnId) -> Option<usize> {
        self.columns.iter().find(|(id, _)| *id == column).map(|(_, place)| *place)
    }

    fn datum(&self, value: &Constant, column: usize) -> Option<Datum> {
        match value {
            Constant::Null => None,
            Constant::Number(ordinal) => self.table.columns[column].ty.datum(*ordinal),
            Constant::Text(text) => Some(Datum::Text(text.clone())),
        }
    }
}

impl Spent {
    fn is_within_bounds(&self) -> bool {
        self.scanned <= MAX_SCANNED && self.examined <= MAX_EXAMINED && self.kept_bytes <= MAX_KEPT_BYTES
    }
}

/// `None` if every row passes one of the tests, or they are too many.
fn any(tests: Vec<RowTest>) -> Option<RowTest> {
    let is_useful =
        tests.iter().all(|test| size(test) > 0) && tests.iter().map(size).sum::<usize>() <= MAX_TERMS;
    is_useful.then_some(RowTest::Any(tests))
}

/// The number of its comparisons.
fn size(test: &RowTest) -> usize {
    match test {
        RowTest::All(tests) | RowTest::Any(tests) => tests.iter().map(size).sum(),
        RowTest::Equals(..) | RowTest::Contains(..) => 1,
    }
}

fn longest_literal(pattern: &[Pattern]) -> Vec<u8> {
    let runs = pattern.split(|element| !matches!(element, Pattern::Byte(_)));
    let longest = runs.max_by_key(|run| run.len()).unwrap_or_default();
    longest.iter().filter_map(|it| if let Pattern::Byte(byte) = it { Some(*byte) } else { None }).collect()
}

/// About its size in memory. The figures are fixed, so that all parties count alike.
fn bytes_of(row: &Row) -> u64 {
    let text_bytes = |value: &Constant| if let Constant::Text(text) = value { text.len() + 16 } else { 0 };
    row.iter().map(|value| 32 + text_bytes(value) as u64).sum::<u64>() + 32
}
