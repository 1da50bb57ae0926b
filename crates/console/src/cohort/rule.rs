//! Inclusion and exclusion rules.

use std::num::NonZeroU8;

use serde::Deserialize;
use trefoil_schema::{Schema, Type};

use super::{Events, MAX_ALTERNATIVES, Result, Source, quoted};

#[derive(Deserialize)]
pub struct Rule {
    /// Whether those who meet it leave the cohort. If not, the others do.
    excludes: bool,
    #[serde(flatten)]
    criterion: Criterion,
    /// To meet any of these is to meet the rule too.
    #[serde(default)]
    or: Vec<Criterion>,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Criterion {
    /// The patient has so many such events.
    Events { events: Events, at_least: NonZeroU8, window: Option<Window> },
    /// The year of the index date, less a column that holds a year, is in a range.
    Age { table: String, column: String, years: Range },
}

/// Days from the index date to the date in a column. Those before it are negative.
#[derive(Deserialize)]
pub struct Window {
    column: String,
    days: Range,
}

/// Both ends are included, and either may be open.
#[derive(Clone, Copy, Deserialize)]
pub struct Range {
    from: Option<i16>,
    to: Option<i16>,
}

impl Rule {
    /// What a patient must meet to stay.
    pub fn condition(&self, schema: &Schema) -> Result<String> {
        if self.or.len() >= MAX_ALTERNATIVES {
            return Err(format!("it can have {MAX_ALTERNATIVES} alternatives at most"));
        }
        let terms =
            self.criteria().map(|it| it.condition(schema, self.excludes)).collect::<Result<Vec<_>>>()?;
        Ok(terms.join(if self.excludes { "\n    AND " } else { "\n    OR " }))
    }

    pub fn label(&self) -> String {
        let mut label = self.criterion.label(self.excludes);
        for mut other in self.or.iter().map(|it| it.label(self.excludes)) {
            other[..1].make_ascii_lowercase();
            label += &format!("; {} {other}", if self.excludes { "and" } else { "or" });
        }
        label
    }

    fn criteria(&self) -> impl Iterator<Item = &Criterion> {
        [&self.criterion].into_iter().chain(&self.or)
    }
}

impl Criterion {
    /// That the patient meets it, or if it `excludes`, does not.
    pub fn condition(&self, schema: &Schema, excludes: bool) -> Result<String> {
        // A patient of whom a test is not known is not included by it, and not excluded by it either.
        let if_known = |test: String| if excludes { format!("({test}) IS NOT TRUE") } else { test };
        let (events, at_least, window) = match self {
            Criterion::Events { events, at_least, window } => (events, at_least.get(), window),
            Criterion::Age { table, column, years } => {
                let age = Source::of(schema, table)?.age(column)?;
                return Ok(if_known(years.test(&age, |years| years.to_string())?));
            }
        };
        let source = Source::of(schema, &events.table)?;
        let mut terms = events.conditions(&source)?;
        if let Some(window) = window {
            let date = source.column(&window.column)?;
            if source.table.order_column.is_some() || date.ty != Type::Date || at_least > 1 {
                terms.push(window.term(&source)?);
            } else {
                terms.push(window.test()?);
            }
        }
        Ok(match (at_least, excludes) {
            (1, false) => format!("EXISTS ({})", source.select("1", &terms)),
            (1, true) => format!("NOT EXISTS ({})", source.select("1", &terms)),
            (_, false) => format!("({}) >= {at_least}", source.select("COUNT(*)", &terms)),
            (_, true) => format!("({}) < {at_least}", source.select("COUNT(*)", &terms)),
        })
    }

    /// 1 or 0. It is NULL if the age is unknown, or if a fact that it tests is missing from each of the person's rows.
    pub fn flag(&self, schema: &Schema) -> Result<String> {
        let (condition, known) = (self.condition(schema, false)?, self.known_if(schema)?);
        let otherwise =
            if known.is_empty() { "ELSE".to_owned() } else { format!("WHEN {} THEN", known.join(" AND ")) };
        Ok(format!("CASE WHEN {condition} THEN 1 {otherwise} 0 END"))
    }

    /// The conditions under which a patient who does not meet it is known not to.
    pub fn known_if(&self, schema: &Schema) -> Result<Vec<String>> {
        let mut known = Vec::new();
        match self {
            Criterion::Age { table, column, .. } => {
                known.push(format!("({}) IS NOT NULL", Source::of(schema, table)?.age(column)?));
            }
            Criterion::Events { events, .. } => {
                let source = Source::of(schema, &events.table)?;
                for name in events.compared_columns().filter(|_| source.table.order_column.is_none()) {
                    // A missing date, such as that of death, says that nothing has happened.
                    let column = source.column(name)?;
                    if column.nullable && column.ty != Type::Date {
                        let rows = source.select("1", &[format!("t.{} IS NOT NULL", quoted(name))]);
                        // A list of problems or allergies has no row for one who has none.
                        let any = source.select("1", &[]);
                        known.push(format!("(NOT EXISTS ({any}) OR EXISTS ({rows}))"));
                    }
                }
            }
        }
        Ok(known)
    }

    pub fn label(&self, excludes: bool) -> String {
        match self {
            Criterion::Events { events, at_least, window } => {
                let how_many = match (at_least.get(), excludes) {
                    (1, false) => "Any".to_owned(),
                    (1, true) => "None".to_owned(),
                    (count, false) => format!("At least {count}"),
                    (count, true) => format!("Fewer than {count}"),
                };
                format!(
                    "{how_many} in {}{}",
                    events.label(),
                    window.as_ref().map(Window::label).unwrap_or_default()
                )
            }
            Criterion::Age { years, .. } => {
                format!("{} {} at entry", if excludes { "Not aged" } else { "Aged" }, years.label())
            }
        }
    }
}

impl Window {
    /// That an event lies in it.
    pub(super) fn term(&self, source: &Source) -> Result<String> {
        if source.date() != Some(source.column(&self.column)?) {
            return Err(format!(
                "events are counted in a window only of the date that orders {}",
                source.table.name
            ));
        }
        self.test()
    }

    fn test(&self) -> Result<String> {
        self.days.test(&format!("t.{}", quoted(&self.column)), day)
    }

    pub fn label(&self) -> String {
        format!(", {} on day {}", self.column, self.days.label())
    }
}

impl Range {
    fn test(self, value: &str, bound: impl Fn(i16) -> String) -> Result<String> {
        Ok(match (self.from, self.to) {
            (Some(from), Some(to)) if from > to => return Err(format!("the range {from} to {to} is empty")),
            (Some(from), Some(to)) => format!("{value} BETWEEN {} AND {}", bound(from), bound(to)),
            (Some(from), None) => format!("{value} >= {}", bound(from)),
            (None, Some(to)) => format!("{value} <= {}", bound(to)),
            (None, None) => return Err("give at least one end of the range".to_owned()),
        })
    }

    fn label(self) -> String {
        match (self.from, self.to) {
            (Some(from), Some(to)) => format!("{from} to {to}"),
            (Some(from), None) => format!("{from} and up"),
            (None, to) => format!("up to {}", to.unwrap_or_default()),
        }
    }
}

fn day(offset: i16) -> String {
    match offset {
        0 => "c.index_date".to_owned(),
        1.. => format!("c.index_date + {offset}"),
        _ => format!("c.index_date - {}", offset.unsigned_abs()),
    }
}
