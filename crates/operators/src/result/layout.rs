//! Reading a result, in the researcher's client.

use std::cmp::Ordering;

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{ToPrimitive, Zero};
use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_schema::Datum;
use trefoil_schema::calendar::MICROS_PER_DAY;
use trefoil_schema::vocabulary::{IfMissing, Lookup};
use trefoil_sql::{DeclaredType, Field, Name, Type};

use super::marks;
use crate::value::{Clear, Encoding, numbers_of};

/// What the planes of a result mean. It is public.
///
/// They are a flag for each fault, the rows that are real, and then for each column its bits,
/// the rows in which it is not NULL, and, if the policy can mask it, the rows in which it did.
///
/// It is stored with a detached result. Earlier releases stored a `ResultLayout<u8>`, with a number of decimal places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultLayout<Unit = BigInt> {
    pub(super) rows: usize,
    pub(super) faults: Vec<String>,
    pub(super) columns: Vec<ColumnLayout<Unit>>,
    /// The order that is left to the client.
    pub(super) order: Vec<Direction>,
    pub(super) small_cells: SmallCells,
}

impl ResultLayout {
    /// That of a job which stores its outputs, and gives the researcher none.
    pub const NONE: ResultLayout = ResultLayout {
        rows: 0,
        faults: Vec::new(),
        columns: Vec::new(),
        order: Vec::new(),
        small_cells: SmallCells::NotSuppressed,
    };
}

/// What becomes of the cells below the least, which is given. The first two are stored as an `Option<u32>` is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SmallCells {
    NotSuppressed,
    Suppressed(u32),
    Marked(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ColumnLayout<Unit = BigInt> {
    pub heading: Heading,
    pub width: usize,
    pub encoding: Encoding,
    /// What a number is divided by.
    pub unit: Unit,
    pub has_mask: bool,
    /// Whether a timestamp is counted in days, and not in microseconds.
    pub counts_days: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Direction {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The name and the type of a column of an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    pub name: String,
    pub kind: Kind,
}

/// The type of a column of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Boolean,
    /// A [`Datum::Integer`], or beyond 64 bits a [`Datum::Decimal`] of scale 0.
    Integer,
    Decimal {
        scale: u8,
    },
    /// A float: the [`Datum::Decimal`] with the fewest digits to which it is the nearest.
    Double,
    Date,
    Timestamp,
    Text,
    /// A `numeric` whose digits after the point vary: a [`Datum::Decimal`] with no zero at their end.
    Numeric,
}

/// An answer in the clear.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub columns: Vec<Heading>,
    pub rows: Vec<Vec<Datum>>,
    /// Set whenever the query asked for suppression. Every client shows it.
    pub suppression: Option<Suppression>,
}

/// What suppression did to an answer. Whether it left out any row is not known, since that would tell none from a few.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suppression {
    pub min_cell: u32,
    /// How many of the answer's NULLs stand for small cells.
    pub masked_cells: usize,
}

impl std::fmt::Display for Suppression {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Suppression { min_cell, masked_cells } = self;
        let cells = if *masked_cells == 1 { "cell is" } else { "cells are" };
        write!(
            f,
            "small cells are suppressed: {masked_cells} {cells} masked as NULL, and any row of fewer than \
             {min_cell} patients is left out"
        )
    }
}

/// Why a result holds no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataError {
    /// The data made the query fail.
    #[error("{0}")]
    Fault(String),
    #[error("a value of the column \"{0}\" is out of range for its type")]
    OutOfRange(String),
    #[error("the result does not have the planes that its query makes")]
    Malformed,
}

/// The cells of a row, and the places of the columns that are masked in it.
type Row = (Vec<Option<Clear>>, Vec<usize>);

impl Heading {
    /// The heading of a query's column.
    pub fn of(field: &Field) -> Heading {
        let kind = match field.column.ty() {
            _ if field.declared == Some(DeclaredType::Timestamp) => Kind::Timestamp,
            _ if field.declared == Some(DeclaredType::Float) => Kind::Double,
            Type::Integer if field.declared == Some(DeclaredType::Numeric) => Kind::Decimal { scale: 0 },
            Type::Boolean => Kind::Boolean,
            Type::Integer => Kind::Integer,
            Type::Decimal { scale } => Kind::Decimal { scale },
            Type::Double => Kind::Numeric,
            Type::Date => Kind::Date,
            Type::Text => Kind::Text,
        };
        Heading { name: field.name.clone(), kind }
    }
}

impl From<ResultLayout<u8>> for ResultLayout {
    fn from(ResultLayout { rows, faults, columns, order, small_cells }: ResultLayout<u8>) -> Self {
        let column = |ColumnLayout { mut heading, width, encoding, unit, has_mask, counts_days }| {
            // Those releases had no floats, and called every such `numeric` a double.
            if heading.kind == Kind::Double {
                heading.kind = Kind::Numeric;
            }
            let unit = BigInt::from(10).pow(u32::from(unit));
            ColumnLayout { heading, width, encoding, unit, has_mask, counts_days }
        };
        Self { rows, faults, columns: columns.into_iter().map(column).collect(), order, small_cells }
    }
}

impl ResultLayout {
    /// The padded number of rows, which is the length of every plane.
    pub fn padded_rows(&self) -> usize {
        self.rows
    }

    /// The most that the result can say: all its bits, padding included.
    pub fn output_bits(&self) -> u64 {
        self.rows as u64 * (self.planes() - self.faults.len()) as u64 + self.faults.len() as u64
    }

    fn planes(&self) -> usize {
        self.faults.len() + 1 + self.columns.iter().map(ColumnLayout::planes).sum::<usize>()
    }

    /// The columns of the answer.
    pub fn headings(&self) -> Vec<Heading> {
        self.columns.iter().map(|column| column.heading.clone()).collect()
    }

    /// The name of a column whose every value has too many digits to be shown, whatever the rows are.
    pub fn column_out_of_range(&self) -> Option<&str> {
        let is_out = |column: &&ColumnLayout| {
            let Encoding::Offset(least) = &column.encoding else { return false };
            let nearest_to_zero =
                BigInt::ZERO.clamp(least.clone(), least + (BigInt::from(1) << column.width) - 1);
            column.number(nearest_to_zero).is_none()
        };
        self.columns.iter().find(is_out).map(|column| column.heading.name.as_str())
    }

    /// The messages of the errors that the data could cause.
    pub fn faults(&self) -> &[String] {
        &self.faults
    }

    /// The answer in the opened planes.
    pub fn decode(&self, planes: &[Plane]) -> Result<Rows, DataError> {
        if planes.len() != self.planes() || planes.iter().any(|plane| plane.len() != self.rows) {
            return Err(DataError::Malformed);
        }
        let (flags, planes) = planes.split_at(self.faults.len());
        if let Some(raised) = flags.iter().position(|flag| flag.get(0)) {
            return Err(DataError::Fault(self.faults[raised].clone()));
        }
        let mut rows = self.cells(planes)?;
        self.check_masked_codes(&rows)?;
        rows.sort_by(|(a, _), (b, _)| {
            self.order.iter().fold(Ordering::Equal, |so_far, key| so_far.then_with(|| key.compare(a, b)))
        });
        let (rows, masks): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let row = |cells: Vec<Option<Clear>>| {
            self.columns.iter().zip(cells).map(|(column, cell)| column.datum(cell)).collect()
        };
        let rows = rows.into_iter().map(row).collect::<Result<_, _>>()?;
        let mut answer = Rows { columns: self.headings(), rows, suppression: None };
        if let SmallCells::Suppressed(min_cell) | SmallCells::Marked(min_cell) = self.small_cells {
            answer.suppression =
                Some(Suppression { min_cell, masked_cells: masks.iter().map(Vec::len).sum() });
        }
        if let SmallCells::Marked(min_cell) = self.small_cells {
            marks::add(&mut answer, &masks, min_cell);
        }
        Ok(answer)
    }

    /// If small cells are suppressed, has the answer say so in two more columns. The planes stay the same.
    pub fn mark_suppression(&mut self) {
        if let SmallCells::Suppressed(min_cell) = self.small_cells {
            self.small_cells = SmallCells::Marked(min_cell);
        }
    }

    /// Notes which columns hold codes in place of `names`. The planes stay the same.
    pub fn leave_to_client(&mut self, names: Vec<Name>) {
        for Name { place, field, lookup } in names {
            let encoding = &mut self.columns[place].encoding;
            *encoding = Encoding::Code(Box::new((encoding.clone(), lookup, Heading::of(&field).kind)));
        }
    }

    /// The columns in which [`ResultLayout::decode`] gives codes, each with what it should show and the kind of that.
    pub fn lookups(&self) -> impl Iterator<Item = (usize, &Lookup, Kind)> {
        self.columns.iter().enumerate().filter_map(|(place, column)| match &column.encoding {
            Encoding::Code(of) => Some((place, &of.1, of.2)),
            _ => None,
        })
    }

    /// Rule 4 of the policy, for the joins and the order that are left to the client: a masked code must not decide them.
    fn check_masked_codes(&self, rows: &[Row]) -> Result<(), DataError> {
        for (place, lookup, _) in self.lookups() {
            let decides = lookup.if_missing != IfMissing::Null || lookup.order.is_some() && rows.len() > 1;
            if decides && rows.iter().any(|(_, masked)| masked.contains(&place)) {
                return Err(DataError::Fault(format!(
                    "withheld by the disclosure policy: a small cell would take large rows with it, since its {} decides \
                     whether they are there or their place. Write LEFT JOIN {}, and order by the keys",
                    lookup.column, lookup.table
                )));
            }
        }
        Ok(())
    }

    fn cells(&self, planes: &[Plane]) -> Result<Vec<Row>, DataError> {
        let real: Vec<usize> = (0..self.rows).filter(|&row| planes[0].get(row)).collect();
        let (mut rows, mut start) = (vec![Row::default(); real.len()], 1);
        for (place, column) in self.columns.iter().enumerate() {
            let (bits, is_known) = (&planes[start..start + column.width], &planes[start + column.width]);
            start += column.planes();
            for (((cells, masked), &row), code) in
                rows.iter_mut().zip(&real).zip(numbers_of(bits, real.iter().copied()))
            {
                let cell =
                    is_known.get(row).then(|| column.encoding.decode(&code).ok_or(DataError::Malformed));
                cells.push(cell.transpose()?);
                if column.has_mask && planes[start - 1].get(row) {
                    masked.push(place);
                }
            }
        }
        Ok(rows)
    }
}

impl Direction {
    fn compare(&self, a: &[Option<Clear>], b: &[Option<Clear>]) -> Ordering {
        let (a, b) = (&a[self.column], &b[self.column]);
        let is_reversed = if a.is_some() && b.is_some() { self.descending } else { !self.nulls_first };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    }
}

impl ColumnLayout {
    fn planes(&self) -> usize {
        self.width + 1 + usize::from(self.has_mask)
    }

    fn datum(&self, cell: Option<Clear>) -> Result<Datum, DataError> {
        match cell {
            None => Ok(Datum::Null),
            Some(Clear::Text(text)) => Ok(Datum::Text(text)),
            Some(Clear::Number(number)) => {
                self.number(number).ok_or_else(|| DataError::OutOfRange(self.heading.name.clone()))
            }
        }
    }

    fn number(&self, units: BigInt) -> Option<Datum> {
        Some(match self.heading.kind {
            Kind::Boolean => Datum::Boolean(!units.is_zero()),
            Kind::Integer => {
                units.to_i64().map_or(Datum::Decimal { units: units.to_i128()?, scale: 0 }, Datum::Integer)
            }
            Kind::Decimal { scale } => Datum::Decimal { units: units.to_i128()?, scale },
            Kind::Numeric => decimal(&units, &self.unit)?,
            Kind::Double => float(&units, &self.unit)?,
            Kind::Date => Datum::Date(units.to_i32()?),
            Kind::Timestamp if self.counts_days => Datum::Timestamp((units * MICROS_PER_DAY).to_i64()?),
            Kind::Timestamp => Datum::Timestamp(units.to_i64()?),
            Kind::Text => return None,
        })
    }
}

/// `units / unit`, with as many of its digits as a [`Datum`] holds, and no zero at their end.
fn decimal(units: &BigInt, unit: &BigInt) -> Option<Datum> {
    let (mut scale, ten) = (u8::try_from(unit.bits()).unwrap_or(u8::MAX), BigInt::from(10));
    let mut units = (units * ten.pow(scale.into())).checked_div(unit)?;
    while scale > 0 && (units.is_multiple_of(&ten) || units.to_i128().is_none()) {
        (units, scale) = (units / &ten, scale - 1);
    }
    Some(Datum::Decimal { units: units.to_i128()?, scale })
}

/// The float `units / unit`, with the digits that PostgreSQL writes of it.
fn float(units: &BigInt, unit: &BigInt) -> Option<Datum> {
    let places = u32::try_from(unit.bits()).ok()?;
    let exact = (units * BigInt::from(10).pow(places)).checked_div(unit)?;
    let shortest = format!("{exact}e-{places}").parse::<f64>().ok()?.to_string();
    let (whole, fraction) = shortest.split_once('.').unwrap_or((&shortest, ""));
    Some(Datum::Decimal {
        units: format!("{whole}{fraction}").parse().ok()?,
        scale: fraction.len().try_into().ok()?,
    })
}
