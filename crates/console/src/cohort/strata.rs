//! What the final cohort is counted by. A patient has one value of each, so the strata add up to the cohort.

use serde::Deserialize;
use trefoil_schema::{Column, Domain, Schema};

use super::{Events, Result, Source, quoted};

/// The most combinations of values. Each is counted for itself, which beyond this would take a sort.
pub const MAX_GROUPS: u128 = 1024;
const MAX_STRATA: usize = 3;

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Stratum {
    /// The year of the index date.
    Year,
    /// Bands of the age at the index date. Each cut begins a band.
    Age { table: String, column: String, cuts: Vec<i32> },
    /// A column of the entry event, or of a table that has no dates. With cuts, its bands.
    Column { table: String, column: String, cuts: Vec<i32> },
}

/// A stratum as a column of the answer.
pub struct Expression {
    pub name: String,
    /// The patient's value, from the cohort's row.
    pub value: String,
    /// Where it is cut into bands, if it is.
    cuts: Vec<i32>,
    is_whole: bool,
    /// How many values it can have.
    groups: u128,
}

/// Each stratum, under a name of its own.
pub fn columns(strata: &[Stratum], entries: &[&Events], schema: &Schema) -> Result<Vec<Expression>> {
    if strata.len() > MAX_STRATA {
        return Err(format!("a cohort has at most {MAX_STRATA} strata"));
    }
    let (mut columns, mut all_groups) = (Vec::<Expression>::new(), 1_u128);
    for stratum in strata {
        let expression = stratum.expression(entries, schema)?;
        let mut name = expression.name.clone();
        all_groups = all_groups.saturating_mul(expression.groups);
        if all_groups > MAX_GROUPS {
            let advice = "leave a stratum out, or cut a number into fewer bands";
            return Err(format!("with {name} there could be over {MAX_GROUPS} strata; {advice}"));
        }
        let is_taken = |name: &str| name == "patients" || columns.iter().any(|it| it.name == quoted(name));
        while is_taken(&name) {
            name.push('_');
        }
        columns.push(Expression { name: quoted(&name), ..expression });
    }
    Ok(columns)
}

impl Stratum {
    fn expression(&self, entries: &[&Events], schema: &Schema) -> Result<Expression> {
        let (table, name, cuts) = match self {
            Stratum::Year => {
                let days = Source::of(schema, &entries[0].table)?.date().map_or(0, values_of);
                return Ok(Expression::plain(
                    "entry_year",
                    "EXTRACT(YEAR FROM c.index_date)".into(),
                    days / 365 + 1,
                ));
            }
            Stratum::Age { table, column, cuts } => {
                return Expression::banded("age", Source::of(schema, table)?.age(column)?, cuts, true);
            }
            Stratum::Column { table, column, cuts } => (table, column, cuts),
        };
        let source = Source::of(schema, table)?;
        let column = source.column(name)?;
        let value = match (source.date(), entries) {
            (Some(date), [entry]) if *table == entry.table => {
                source.first(column, date, &entry.conditions(&source)?)
            }
            (Some(_), _) => {
                return Err(format!("{table} is neither the only entry's table nor one without dates"));
            }
            (None, _) => source.least(column, &[]),
        };
        match (&cuts[..], column.ty.scale()) {
            ([], _) => Ok(Expression::plain(name, value, values_of(column))),
            (_, Some(scale)) => Expression::banded(name, value, cuts, scale == 0),
            (_, None) => Err(format!("{name} is no number, and cannot be cut into bands")),
        }
    }
}

impl Expression {
    fn plain(name: &str, value: String, groups: u128) -> Expression {
        Expression { name: name.to_owned(), value, cuts: Vec::new(), is_whole: true, groups }
    }

    fn banded(name: &str, value: String, cuts: &[i32], is_whole: bool) -> Result<Expression> {
        if !(1..9).contains(&cuts.len()) || !cuts.is_sorted_by(|a, b| a < b) {
            return Err(format!("give {name} from one to eight cuts, in rising order"));
        }
        Ok(Expression {
            cuts: cuts.to_vec(),
            is_whole,
            ..Expression::plain(name, value, cuts.len() as u128 + 1)
        })
    }

    /// The group, given the value under its name. A band's label begins with its number, so that they sort.
    pub fn group(&self) -> String {
        let Expression { name, cuts, .. } = self;
        let Some(last) = cuts.last() else { return name.clone() };
        let mut sql = "CASE".to_owned();
        for (index, cut) in cuts.iter().enumerate() {
            let range = match index.checked_sub(1).map(|before| cuts[before]) {
                None => format!("under {cut}"),
                Some(from) if self.is_whole => format!("{from} to {}", cut - 1),
                Some(from) => format!("{from} to under {cut}"),
            };
            sql += &format!(" WHEN {name} < {cut} THEN '{}: {range}'\n      ", index + 1);
        }
        format!("{sql} WHEN {name} >= {last} THEN '{}: {last} and up' END", cuts.len() + 1)
    }
}

/// How many values other than NULL a column can hold.
pub fn values_of(column: &Column) -> u128 {
    match &column.domain {
        Domain::Range { min, max } => max.abs_diff(*min).saturating_add(1),
        Domain::Ordinals(list) => list.len() as u128,
        Domain::Strings(strings) => strings.len() as u128,
        Domain::Text { .. } => u128::MAX,
    }
}
