//! One person's records: visits with what was found and done at them, and the eras that follow from those.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use trefoil_schema::{Datum, Schema, Type, calendar};

use super::{Domain, Population};
use crate::synth::Record;

/// 2010-01-01 and 2025-12-31.
const FIRST_DAY: i64 = 14_610;
const LAST_DAY: i64 = 20_453;
/// A record's id is its person's times this, plus its number among that person's in its table.
const IDS_EACH: i64 = 1 << 13;
const MAX_VISITS: i64 = 1500;
/// With its records and their eras.
const ROWS_A_VISIT: f64 = 9.0;
const ERA_GAP_DAYS: i64 = 30;
/// Of each hospital.
const PROVIDERS: i64 = 12;
const PLACES: i64 = 4;
const EHR: i64 = 32817;

/// The tables of events: the prefix of their columns, their domain, and how many a visit has in ten.
const EVENTS: [(&str, &str, Domain, i64); 6] = [
    ("condition_occurrence", "condition", Domain::Condition, 12),
    ("drug_exposure", "drug", Domain::Drug, 10),
    ("procedure_occurrence", "procedure", Domain::Procedure, 8),
    ("measurement", "measurement", Domain::Measurement, 22),
    ("observation", "observation", Domain::Observation, 6),
    ("device_exposure", "device", Domain::Device, 1),
];

/// A row, by the ends of its columns' names. Any other column is NULL, or zero if it cannot be.
#[derive(Clone)]
pub(super) struct Row {
    table: &'static str,
    pub hospital: u32,
    night: u32,
    /// A date is in days, and a decimal in tenths. The first whose name ends a column's is that column's.
    numbers: Vec<(String, Option<i64>)>,
}

impl Row {
    fn new(table: &'static str, hospital: u32, night: u32) -> Row {
        Row { table, hospital, night, numbers: Vec::new() }
    }

    fn with(mut self, name: &str, number: impl Into<Option<i64>>) -> Row {
        self.numbers.push((name.to_owned(), number.into()));
        self
    }

    fn during(self, start: i64, end: impl Into<Option<i64>>) -> Row {
        let end = end.into();
        self.with("end_date", end).with("end_datetime", end).with("date", start).with("datetime", start)
    }

    /// `None` if the schema lacks the table.
    pub fn record(self, schema: &Schema) -> Option<Record> {
        let table = schema.table_number(self.table)?;
        let values = schema.tables[table].columns.iter().map(|column| {
            let given = self.numbers.iter().find(|(name, _)| column.name.ends_with(name)).and_then(|it| it.1);
            given.or((!column.nullable).then_some(0)).map_or(Datum::Null, |number| datum(column.ty, number))
        });
        Some(Record { table, night: self.night, values: values.collect() })
    }
}

fn datum(ty: Type, number: i64) -> Datum {
    match ty {
        Type::Text { .. } => Datum::Text(number.to_string()),
        Type::Date => Datum::Date(number as i32),
        Type::Timestamp => Datum::Timestamp(number * calendar::MICROS_PER_DAY),
        Type::Decimal { .. } => Datum::Decimal { units: number.into(), scale: 1 },
        _ => Datum::Integer(number),
    }
}

/// A hospital's places, sites and providers.
pub(super) fn directory(population: &Population, hospital: u32) -> Vec<Row> {
    let (mut random, mut rows) = (population.random(1 << 31 | u64::from(hospital)), Vec::new());
    let own = |count: i64| (0..count).map(move |number| i64::from(hospital) * count + number);
    let row = |table| Row::new(table, hospital, 0);
    for id in own(PLACES) {
        let zip = random.random_range(10_000..12_000);
        rows.push(row("location").with("location_id", id).with("zip", zip).with("state", zip / 400));
        let site = row("care_site").with("care_site_id", id).with("location_id", id);
        rows.push(site.with("place_of_service_concept_id", [8717, 8756][id as usize % 2]));
    }
    for id in own(PROVIDERS) {
        let provider = row("provider").with("provider_id", id).with("care_site_id", id * PLACES / PROVIDERS);
        rows.push(provider.with("specialty_concept_id", [38004446, 38004451][random.random_range(0..2)]));
    }
    rows
}

/// All rows of one person, at all hospitals.
pub(super) fn rows(population: &Population, person: u32) -> Vec<Row> {
    let mut chart = Chart {
        population,
        random: population.random(person.into()),
        person: person.into(),
        hospitals: population.hospitals_of(person),
        counts: BTreeMap::new(),
        spans: Vec::new(),
        rows: Vec::new(),
    };
    let start = chart.random.random_range(FIRST_DAY..LAST_DAY - 400);
    let end = (start + chart.random.random_range(100..5000)).min(LAST_DAY);
    chart.add_person(start, end);
    let visits =
        (-f64::from(population.rows_each) / ROWS_A_VISIT * (1.0 - chart.random.random::<f64>()).ln()) as i64;
    let mut day = start;
    for _ in 0..visits.min(MAX_VISITS) {
        // Half of all visits follow soon upon another.
        let soon = day + chart.random.random_range(0..45);
        day = if chart.chance(0.5) { soon } else { chart.random.random_range(start - 30..=end + 30) };
        chart.add_visit(day);
    }
    chart.add_eras(Domain::Condition);
    chart.add_eras(Domain::Drug);
    chart.rows
}

struct Chart<'a> {
    population: &'a Population,
    random: Xoshiro256PlusPlus,
    person: i64,
    hospitals: [u32; 3],
    /// The ids that each table has used.
    counts: BTreeMap<&'static str, i64>,
    /// The domain, concept, start and end of each event so far.
    spans: Vec<(Domain, i64, i64, i64)>,
    rows: Vec<Row>,
}

/// What the records of one visit have in common.
#[derive(Clone, Copy)]
struct Visit {
    id: i64,
    day: i64,
    hospital: u32,
    night: u32,
    provider: i64,
}

impl Chart<'_> {
    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn one_of(&mut self, choices: &[i64]) -> i64 {
        choices[self.random.random_range(0..choices.len() as u32) as usize]
    }

    fn next_id(&mut self, table: &'static str) -> i64 {
        let count = self.counts.entry(table).or_default();
        *count += 1;
        self.person * IDS_EACH + *count
    }

    fn at_home(&mut self, table: &'static str) -> Row {
        let row = Row::new(table, self.hospitals[0], 0).with("person_id", self.person);
        row.with(&format!("{table}_id"), self.next_id(table)).with("type_concept_id", EHR)
    }

    /// The person, who is observed from `start` to `end`, perhaps with a break. Any other hospital has its own row and period.
    fn add_person(&mut self, start: i64, end: i64) {
        let born = start - self.random.random_range(0..85 * 365);
        let (year, month, day) = calendar::civil(born as i32).expect("it is in the calendar");
        let place = i64::from(self.hospitals[0]) * PLACES + self.random.random_range(0..PLACES);
        let person =
            (self.at_home("person").with("birth_datetime", born).with("year_of_birth", i64::from(year)))
                .with("month_of_birth", i64::from(month))
                .with("day_of_birth", i64::from(day))
                .with("gender_concept_id", self.one_of(&[8507, 8532]))
                .with("race_concept_id", self.one_of(&[8527, 8527, 8527, 8516, 8515, 0]))
                .with("ethnicity_concept_id", self.one_of(&[38003564, 38003564, 38003563, 0]))
                .with("location_id", place)
                .with("care_site_id", place);
        for hospital in BTreeSet::from(self.hospitals).into_iter().filter(|&it| it != person.hospital) {
            let first = self.random.random_range(start - 200..end);
            let last = (first + self.random.random_range(0..2500)).min(LAST_DAY);
            let period = self.at_home("observation_period").during(first, last);
            self.rows.extend([Row { hospital, ..period }, Row { hospital, ..person.clone() }]);
        }
        self.rows.push(person);
        let middle = start.midpoint(end);
        let periods = if self.chance(0.2) {
            vec![(start, middle - 20), (middle + 20, end)]
        } else {
            vec![(start, end)]
        };
        for (table, (start, end)) in
            periods.iter().flat_map(|&it| [("observation_period", it), ("payer_plan_period", it)])
        {
            let period = self.at_home(table).during(start, end);
            self.rows.push(period);
        }
        if self.chance(0.08) {
            let cause = self.concept(Domain::Condition);
            let cause = self.population.concepts.id(Domain::Condition, cause);
            let death = self.at_home("death").during(end, end).with("cause_concept_id", cause);
            self.rows.push(death);
        }
    }

    fn add_visit(&mut self, day: i64) {
        let hospital = self.hospitals[self.random.random_range(0..6_u32).saturating_sub(3) as usize];
        let night = self.random.random_range(1..=1750);
        let night = if night <= self.population.nights { night } else { 0 };
        let provider = i64::from(hospital) * PROVIDERS + self.random.random_range(0..PROVIDERS);
        let visit = Visit { id: self.next_id("visit_occurrence"), day, hospital, night, provider };
        let kind = self.one_of(&[9202, 9202, 9202, 9202, 9202, 9202, 9203, 9201]);
        let end = day + if kind == 9201 { self.random.random_range(1..15) } else { 0 };
        for table in ["visit_occurrence", "visit_detail"].into_iter().take(if kind == 9201 { 2 } else { 1 }) {
            let row =
                self.at(table, visit).during(day, end).with("care_site_id", provider * PLACES / PROVIDERS);
            self.rows.push(row.with("visit_concept_id", kind).with("visit_detail_concept_id", kind));
        }
        if kind != 9202 {
            let note = self.at("note", visit).during(end, end);
            self.rows.push(note);
        }
        for (table, prefix, domain, in_ten) in EVENTS {
            for _ in 0..(self.random.random_range(0..=2 * in_ten) + self.random.random_range(0..10)) / 10 {
                self.add_event(table, prefix, domain, visit);
            }
        }
    }

    fn at(&mut self, table: &'static str, visit: Visit) -> Row {
        let is_linked = table.starts_with("visit") || self.chance(0.9);
        let mut row = Row::new(table, visit.hospital, visit.night).with("person_id", self.person);
        row = row
            .with("preceding_visit_occurrence_id", None)
            .with("visit_occurrence_id", is_linked.then_some(visit.id));
        if table != "visit_occurrence" {
            row = row.with("_visit_detail_id", None).with(&format!("{table}_id"), self.next_id(table));
        }
        row.with("provider_id", visit.provider).with("type_concept_id", self.one_of(&[EHR, EHR, 32810]))
    }

    /// A concept's number. Each tenfold range of numbers is as likely as any other.
    fn concept(&mut self, domain: Domain) -> u64 {
        let count = self.population.concepts.per_domain();
        // People come back with what they have had before.
        let habit = self.population.random(self.person as u64 ^ (1 + domain as u64) << 25).random();
        let draw: f64 = if self.chance(0.3) { habit } else { self.random.random() };
        ((count as f64).powf(draw) as u64).min(count - 1)
    }

    fn add_event(&mut self, table: &'static str, prefix: &str, domain: Domain, visit: Visit) {
        let (number, concepts) = (self.concept(domain), self.population.concepts);
        let (concept, source) = (concepts.id(domain, number), concepts.source_id(domain, number));
        let days = if domain == Domain::Drug {
            self.one_of(&[7, 30, 30, 90])
        } else {
            self.one_of(&[0, 0, 3, 14, 60])
        };
        let end = (domain == Domain::Drug || self.chance(0.6)).then_some(visit.day + days);
        let mut row =
            (self.at(table, visit).during(visit.day, end).with(&format!("{prefix}_concept_id"), concept))
                .with(&format!("{prefix}_source_concept_id"), source.unwrap_or(0))
                .with(&format!("{prefix}_source_value"), number as i64);
        let value = self.chance(0.85).then(|| self.random.random_range(0..2000));
        row = match domain {
            Domain::Condition => row.with("status_concept_id", self.one_of(&[0, 32902])),
            Domain::Drug => (row.with("days_supply", value.map(|_| days)).with("quantity", 10 * days))
                .with("refills", self.one_of(&[0, 0, 1, 3])),
            Domain::Measurement | Domain::Observation => {
                (row.with("value_as_number", value).with("range_low", 400))
                    .with("range_high", 1400)
                    .with("unit_concept_id", [8554, 8840, 8876][number as usize % 3])
            }
            Domain::Procedure | Domain::Device => row.with("quantity", 1),
        };
        self.rows.push(row);
        if visit.night == 0 {
            self.spans.push((domain, concept, visit.day, end.unwrap_or(visit.day + 1)));
        }
    }

    /// Joins the events of one concept that are at most 30 days apart.
    fn add_eras(&mut self, domain: Domain) {
        let mut spans: Vec<_> =
            self.spans.iter().filter(|it| it.0 == domain).map(|it| (it.1, it.2, it.3)).collect();
        spans.sort_unstable();
        let mut eras: Vec<(i64, i64, i64, i64)> = Vec::new();
        for (concept, start, end) in spans {
            match eras.last_mut() {
                Some(era) if era.0 == concept && start <= era.2 + ERA_GAP_DAYS => {
                    (era.2, era.3) = (era.2.max(end), era.3 + 1);
                }
                _ => eras.push((concept, start, end, 1)),
            }
        }
        for (concept, start, end, count) in eras {
            let era = self.at_home(if domain == Domain::Drug { "drug_era" } else { "condition_era" });
            self.rows.push(
                era.during(start, end).with("concept_id", concept).with("count", count).with("gap_days", 0),
            );
        }
    }
}
