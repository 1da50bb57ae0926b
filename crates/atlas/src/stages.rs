//! A definition's stages, each a common table expression: entry, inclusion, exit, and the joining of entries into eras.

use std::cell::Cell;
use std::collections::BTreeSet;

use crate::criteria::{EVENT, Reading, is_first, tells_events_apart};
use crate::definition::{Definition, EndStrategy, Limit, Observed, Period, PrimaryCriteria};
use crate::domains::DRUG_END;
use crate::values::{all, date_of, plus};
use crate::{DefinitionError, Result, concept_sets};

/// Counts the people with two observation periods that share a day.
pub const OVERLAPPING_PERIODS: &str = "SELECT COUNT(DISTINCT person_id) FROM (
    SELECT person_id, observation_period_start_date AS start_date,
           MAX(observation_period_end_date) OVER (PARTITION BY person_id ORDER BY observation_period_start_date
                                                  ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS reached
    FROM observation_period WHERE observation_period_start_date <= observation_period_end_date) p
WHERE start_date <= reached";

/// What may be assumed of one person's observation periods.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Periods {
    /// No two share a day, as the model demands. An event then has one, which a scan can find.
    Disjoint,
    /// Nothing. An event counts once for each that it lies in, as in Circe's SQL, which can take sorts.
    Any,
}

/// Which observation period goes with an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PeriodOfEvent {
    /// It lies in one at most.
    Only,
    /// Of those that began early enough, the one that ends last.
    Longest,
    /// There is an event for each.
    Each,
}

/// How the event that a criterion is asked of gets on, if it lies in several periods.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    /// A limit has kept it with one of them, and Circe does not say which.
    Limited,
    /// It passes if it does in any, and more matches can only help.
    Requires,
    /// It passes if it does in any, and more matches may hinder.
    Forbids,
}

/// The SQL of a definition.
#[derive(Clone, Debug)]
pub struct Queries {
    /// Gives `subject_id`, `cohort_start_date` and `cohort_end_date`.
    pub cohort: String,
    /// Gives one row, with two counts for each of the `steps`: the events that are left after it, and their people.
    pub attrition: String,
    /// The entry, and then each inclusion rule.
    pub steps: Vec<String>,
    /// Whether they are Circe's only if no person's periods overlap.
    pub assumes_disjoint_periods: bool,
}

impl Definition {
    /// Its SQL, for a network with the tables of the OMOP Common Data Model.
    pub fn queries(&self, periods: Periods) -> Result<Queries> {
        if self.model.is_some() {
            return Ok(Queries { assumes_disjoint_periods: false, ..self.queries_by(PeriodOfEvent::Only)? });
        }
        // Most definitions do not tell an event's periods apart: the entry for the longest covers the others.
        let by_longest = self.queries_by(PeriodOfEvent::Longest)?;
        match (periods, by_longest.assumes_disjoint_periods) {
            (Periods::Any, false) => Ok(by_longest),
            (Periods::Any, true) => self.queries_by(PeriodOfEvent::Each),
            (Periods::Disjoint, false) if !self.looks_back_from_many_events() => Ok(by_longest),
            (Periods::Disjoint, _) => self.queries_by(PeriodOfEvent::Only),
        }
    }

    /// Finding the longest of the periods that began some days before each of many events takes a merge.
    fn looks_back_from_many_events(&self) -> bool {
        let PrimaryCriteria { criteria_list, observation_window, .. } = &self.primary_criteria;
        observation_window.prior_days > 0 && !matches!(&criteria_list[..], [only] if is_first(only))
    }

    fn queries_by(&self, period: PeriodOfEvent) -> Result<Queries> {
        let tells_periods_apart = &Cell::new(false);
        let is_limited = self.primary_criteria.primary_criteria_limit != Limit::All;
        let mut writer = Writer {
            definition: self,
            period,
            subject: if is_limited { Subject::Limited } else { Subject::Requires },
            tells_periods_apart,
            sets: BTreeSet::new(),
            tables: Vec::new(),
        };
        let observed = self.primary_criteria.observation_window;
        let rules = self.inclusion_rules.iter().map(|rule| writer.group(&rule.expression, observed));
        let rules: Vec<String> = rules.collect::<Result<_>>()?;
        let mut exit_writer = Writer { tables: writer.tables.clone(), sets: writer.sets.clone(), ..writer };
        let end = exit_writer.end_date()?;
        let told_apart = ToldApart {
            by_rules: rules.iter().any(|sql| tells_events_apart(sql, "e")),
            by_exit: tells_events_apart(&end, "e"),
        };

        let names = self.inclusion_rules.iter().zip(1..);
        let names = names.map(|(rule, number)| rule.name.clone().unwrap_or_else(|| format!("Rule {number}")));
        Ok(Queries {
            cohort: exit_writer.cohort(&rules, &end, told_apart)?,
            attrition: writer.attrition(&rules, told_apart)?,
            steps: ["Entry".to_owned()].into_iter().chain(names).collect(),
            assumes_disjoint_periods: match period {
                PeriodOfEvent::Only => true,
                PeriodOfEvent::Longest => tells_periods_apart.get(),
                PeriodOfEvent::Each => false,
            },
        })
    }
}

/// Which stages read more of an event than whose it is and its day.
#[derive(Clone, Copy)]
struct ToldApart {
    by_rules: bool,
    by_exit: bool,
}

/// The table of the events by which people may enter.
struct Qualified {
    table: String,
    rows: Rows,
}

/// What each row of such a table is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rows {
    Events,
    /// All of a person's events of one day. The column `events` counts them.
    Days,
    /// A person's only event.
    People,
}

/// One query, as it is being written.
pub(crate) struct Writer<'a> {
    pub definition: &'a Definition,
    pub period: PeriodOfEvent,
    pub subject: Subject,
    /// Set once there is a criterion that an event may fail in its longest period, and pass in another.
    pub tells_periods_apart: &'a Cell<bool>,
    /// The concept sets that are among the `tables`.
    sets: BTreeSet<u32>,
    /// Its common table expressions so far.
    tables: Vec<String>,
}

impl Writer<'_> {
    /// Adds a table with a name like `stem`, and returns that name.
    pub fn add(&mut self, stem: &str, query: String) -> String {
        let name = format!("{stem}_{}", self.tables.len());
        self.tables.push(format!("{name} AS (\n{query})"));
        name
    }

    /// What `write` gives for another subject.
    pub fn about<T>(&mut self, subject: Subject, write: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.subject, subject);
        let written = write(self);
        self.subject = outer;
        written
    }

    /// That `column` is in the concept set with this id.
    pub fn in_set(&mut self, column: &str, id: u32) -> Result<String> {
        let name = concept_sets::name(id);
        if self.sets.insert(id) {
            let sets = self.definition.concept_sets.iter().filter(|set| set.id == id);
            let [set] = sets.collect::<Vec<_>>()[..] else {
                return Err(DefinitionError::Invalid(format!(
                    "it does not have exactly one concept set {id}"
                )));
            };
            self.tables.push(format!("{name} AS (\n{})", concept_sets::query(set)));
        }
        Ok(format!("{column} IN (SELECT concept_id FROM {name})"))
    }

    /// The `events` that lie in an observation period, and there pass a `condition`.
    pub fn passing_in_a_period(&mut self, events: &str, condition: &str) -> String {
        let observed = self.observed(events, Observed::default());
        self.add("nested", format!("SELECT {EVENT} FROM {observed} e WHERE {condition}"))
    }

    fn finish(self, query: String) -> String {
        format!("WITH {}\n{query}", self.tables.join(",\n"))
    }

    fn cohort(mut self, rules: &[String], end: &str, told_apart: ToldApart) -> Result<String> {
        let definition = self.definition;
        let Qualified { table: qualified, rows } = self.qualified(told_apart, self.repeats_a_domain())?;
        let is_single = rows == Rows::People;
        let mut included = self.add("included", format!("SELECT * FROM {qualified} e WHERE {}", all(rules)));
        if !is_single {
            included = self.limited(included, definition.expression_limit, "start_date", false);
        }
        let ends = format!("SELECT person_id, start_date, {end} AS end_date FROM {included} e");
        let mut entries = self.add("entries", format!("SELECT * FROM ({ends}) e WHERE end_date IS NOT NULL"));
        if !is_single && definition.expression_limit == Limit::All {
            if rows == Rows::Events && self.repeats_a_domain() {
                let longest = format!(
                    "SELECT person_id, start_date, MAX(end_date) AS end_date FROM {entries} GROUP BY 1, 2"
                );
                entries = self.add("longest", longest);
            }
            entries = self.eras(&entries, definition.collapse_settings.era_pad)?;
        }
        let Period { start_date, end_date } = &definition.censor_window;
        let cut = |function, column: &str, day: &Option<String>| match day.as_deref() {
            None | Some("") => Ok(column.to_owned()),
            Some(day) => date_of(day).map(|day| format!("{function}({column}, {day})")),
        };
        let (start, end) = (cut("GREATEST", "start_date", start_date)?, cut("LEAST", "end_date", end_date)?);
        let filter = if start_date.is_some() || end_date.is_some() {
            format!(" WHERE {start} <= {end}")
        } else {
            String::new()
        };
        Ok(self.finish(format!(
            "SELECT person_id AS subject_id, {start} AS cohort_start_date, {end} AS cohort_end_date FROM {entries}{filter}"
        )))
    }

    fn attrition(mut self, rules: &[String], told_apart: ToldApart) -> Result<String> {
        let Qualified { table: qualified, rows } = self.qualified(told_apart, false)?;
        let flags: String =
            rules.iter().zip(1..).map(|(rule, number)| format!(",\n{rule} AS rule_{number}")).collect();
        let (mut passed, mut counts) = ("TRUE".to_owned(), Vec::new());
        for step in 0..=rules.len() {
            let events = match rows {
                Rows::Days => format!("COALESCE(SUM(events) FILTER (WHERE {passed}), 0)::BIGINT"),
                Rows::Events | Rows::People => format!("COUNT(*) FILTER (WHERE {passed})"),
            };
            counts.push(format!("{events} AS events_{step}, COUNT(DISTINCT person_id) FILTER (WHERE {passed}) AS people_{step}"));
            passed += &format!(" AND rule_{}", step + 1);
        }
        Ok(self
            .finish(format!("SELECT {}\nFROM (SELECT *{flags}\nFROM {qualified} e) q", counts.join(",\n"))))
    }

    /// Whether one record can be an entry event twice. A scan has only one row for it.
    fn repeats_a_domain(&self) -> bool {
        let criteria = &self.definition.primary_criteria.criteria_list;
        criteria.iter().flat_map(|criterion| criterion.keys()).collect::<BTreeSet<_>>().len() < criteria.len()
    }

    /// The events by which people may enter. Those of several criteria become days if no rule tells them apart, so that
    /// each rule is asked once and not for each criterion; and also if the caller `prefers_days`.
    fn qualified(&mut self, told_apart: ToldApart, prefers_days: bool) -> Result<Qualified> {
        let Definition { primary_criteria: primary, additional_criteria, qualified_limit, .. } =
            self.definition;
        let additional =
            additional_criteria.as_ref().map(|group| self.group(group, primary.observation_window));
        let additional = additional.transpose()?;
        let by_rules =
            told_apart.by_rules || additional.as_ref().is_some_and(|sql| tells_events_apart(sql, "e"));
        let are_told_apart = by_rules || told_apart.by_exit;
        let limit = primary.primary_criteria_limit;
        let is_sole = primary.criteria_list.len() == 1;
        // If one first record is all that can enter, there is nothing left to limit.
        let is_first = is_sole && self.period != PeriodOfEvent::Each && is_first(&primary.criteria_list[0]);
        let reading = Reading { tells_apart: are_told_apart, counts: is_first || limit == Limit::All };
        let mut selects = Vec::new();
        for criterion in &primary.criteria_list {
            selects.push(format!("SELECT * FROM {}", self.events(criterion, reading)?));
        }
        if selects.is_empty() {
            return Err(DefinitionError::Invalid("it has no entry event".to_owned()));
        }
        let mut events = self.add("events", selects.join("\nUNION ALL "));
        let has_rules = additional.is_some() || !self.definition.inclusion_rules.is_empty();
        let mut rows = if is_first || limit != Limit::All { Rows::People } else { Rows::Events };
        if rows == Rows::Events && !is_sole && !by_rules && (has_rules || prefers_days) {
            (events, rows) = (self.days(&events), Rows::Days);
        }
        let events = self.observed(&events, primary.observation_window);
        let events = if is_first { events } else { self.limited(events, limit, "sort_date", are_told_apart) };
        let Some(additional) = additional else { return Ok(Qualified { table: events, rows }) };
        let table = self.add("qualified", format!("SELECT * FROM {events} e WHERE {additional}"));
        if rows == Rows::People || *qualified_limit == Limit::All {
            return Ok(Qualified { table, rows });
        }
        Ok(Qualified {
            table: self.limited(table, *qualified_limit, "start_date", false),
            rows: Rows::People,
        })
    }

    /// One event for each person and day. It ends with the last of that day's, and so covers them all.
    fn days(&mut self, events: &str) -> String {
        self.add(
            "days",
            format!(
                "SELECT person_id, 0 AS event_id, start_date, MAX(end_date) AS end_date, start_date AS sort_date, 0 AS visit_id, \
                 0 AS concept_id, COUNT(*) AS events\nFROM {events} GROUP BY person_id, start_date"
            ),
        )
    }

    /// The `events` with so many days of observation around them, each with its period's start and end.
    pub fn observed(&mut self, events: &str, Observed { prior_days, post_days }: Observed) -> String {
        const START: &str = "observation_period_start_date";
        const END: &str = "observation_period_end_date";
        if let Some(model) = &self.definition.model {
            return self.observed_by_records(model, events, Observed { prior_days, post_days });
        }
        let days_begun = if self.period == PeriodOfEvent::Longest { prior_days.max(0) } else { 0 };
        let begun =
            format!("o.person_id = e.person_id AND o.{START} <= {}", plus("e.start_date", -days_begun));
        let with_periods = match self.period {
            PeriodOfEvent::Only | PeriodOfEvent::Longest => {
                let periods = if self.period == PeriodOfEvent::Only {
                    format!("SELECT * FROM observation_period WHERE {START} <= {END}")
                } else {
                    let reached = format!("MAX({END}) OVER (PARTITION BY person_id ORDER BY {START})");
                    format!(
                        "SELECT * FROM (SELECT *, {reached} AS reached FROM observation_period) o WHERE {END} = reached"
                    )
                };
                let start = format!("(SELECT MAX({START}) FROM ({periods}) o WHERE {begun})");
                let end = format!("(SELECT MAX({END}) FROM observation_period o WHERE {begun})");
                format!("SELECT e.*,\n  {start} AS period_start,\n  {end} AS period_end\nFROM {events} e")
            }
            PeriodOfEvent::Each => {
                // A query that reads a saved table takes a plain join of this kind to have one match.
                format!(
                    "SELECT e.*, {START} AS period_start, GREATEST({END}, {START} - 1) AS period_end FROM {events} e JOIN observation_period o ON {begun}"
                )
            }
        };
        let mut conditions = vec![format!("period_end >= {}", plus("start_date", post_days.max(0)))];
        if prior_days > days_begun {
            conditions.push(format!("period_start <= {}", plus("start_date", -prior_days)));
        }
        self.add("observed", format!("SELECT * FROM ({with_periods}) e WHERE {}", all(&conditions)))
    }

    /// Each person's first or last event, or all of them.
    fn limited(&mut self, events: String, limit: Limit, date: &str, breaks_ties: bool) -> String {
        let direction = match limit {
            Limit::All => return events,
            Limit::First => "",
            Limit::Last => " DESC",
        };
        let order = format!("{date}{direction}{}", if breaks_ties { ", event_id" } else { "" });
        let numbered = format!(
            "SELECT *, ROW_NUMBER() OVER (PARTITION BY person_id ORDER BY {order}) AS place FROM {events}"
        );
        self.add(
            "limited",
            format!("SELECT {EVENT}, period_start, period_end FROM ({numbered}) e WHERE place = 1"),
        )
    }

    /// The day on which the event `e` leaves the cohort: the earliest exit that is not before its start. NULL if there is none.
    fn end_date(&mut self) -> Result<String> {
        let mut ends = match &self.definition.end_strategy {
            None => vec!["e.period_end".to_owned()],
            Some(EndStrategy::DateOffset { date_field, offset }) => {
                let is_from_end = date_field.as_deref() == Some("EndDate");
                let day = plus(if is_from_end { "e.end_date" } else { "e.start_date" }, *offset);
                let end = format!("LEAST({day}, e.period_end)");
                vec![if is_from_end || *offset < 0 {
                    format!("CASE WHEN {day} >= e.start_date THEN {end} END")
                } else {
                    end
                }]
            }
            &Some(EndStrategy::CustomEra { drug_codeset_id, gap_days, offset, days_supply_override }) => {
                let exposures = self.exposures(drug_codeset_id, days_supply_override, offset)?;
                let exposures = self.add("exposures", exposures);
                let end = self.end_of_era(&exposures, gap_days)?;
                // An era that ended before the event is no exit.
                let end = format!("NULLIF(GREATEST({end}, e.start_date - 1), e.start_date - 1)");
                vec!["e.period_end".to_owned(), end]
            }
        };
        for criterion in &self.definition.censoring_criteria {
            let events = self.events(criterion, Reading { tells_apart: false, counts: false })?;
            let next = format!(
                "(SELECT MIN(a.start_date) FROM {events} a WHERE a.person_id = e.person_id AND a.start_date >= e.start_date)"
            );
            ends.push(format!("CASE WHEN {next} <= e.period_end THEN {next} END"));
        }
        Ok(format!("LEAST({})", ends.join(",\n  ")))
    }

    /// The query for the spans of exposure to a set of drugs, each `offset` days longer.
    fn exposures(
        &mut self,
        drug_codeset_id: u32,
        days_supply_override: Option<i32>,
        offset: i64,
    ) -> Result<String> {
        if let Some(model) = &self.definition.model {
            return self.table_spans(model, drug_codeset_id, days_supply_override, offset);
        }
        let end = days_supply_override
            .map_or(DRUG_END.to_owned(), |days| plus("drug_exposure_start_date", days.into()));
        let [standard, source] =
            ["drug_concept_id", "drug_source_concept_id"].map(|it| self.in_set(it, drug_codeset_id));
        Ok(format!(
            "SELECT person_id, drug_exposure_start_date AS start_date, {} AS end_date FROM drug_exposure WHERE {} OR {}",
            plus(&end, offset),
            standard?,
            source?
        ))
    }

    /// The end of the last era of `spans` to begin by the day of the event `e`. An era ends at the furthest day that its
    /// spans reach, once the next span begins more than `gap_days` after that.
    fn end_of_era(&mut self, spans: &str, gap_days: i64) -> Result<String> {
        check_gap(gap_days)?;
        let own = "a.person_id = e.person_id";
        let reach =
            format!("(SELECT MAX(a.end_date) FROM {spans} a WHERE {own} AND a.start_date <= e.start_date)");
        let next =
            format!("(SELECT MIN(a.start_date) FROM {spans} a WHERE {own} AND a.start_date > e.start_date)");
        let goes_on = format!("{next} <= {}", plus(&reach, gap_days));
        let last_spans = self.add(
            "era_ends",
            format!("SELECT person_id, start_date, {reach} AS end_date FROM {spans} e WHERE ({goes_on}) IS NOT TRUE"),
        );
        let later = format!(
            "(SELECT MIN(a.end_date) FROM {last_spans} a WHERE {own} AND a.start_date > e.start_date)"
        );
        Ok(format!("CASE WHEN {goes_on} THEN {later} ELSE {reach} END"))
    }

    /// Joins each person's spans that are at most `gap_days` apart.
    fn eras(&mut self, spans: &str, gap_days: i64) -> Result<String> {
        check_gap(gap_days)?;
        let by_start = "PARTITION BY person_id ORDER BY start_date";
        let reached = format!(
            "MAX(end_date) OVER ({by_start} RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '1 day' PRECEDING)"
        );
        let opens = format!("CASE WHEN {} >= start_date THEN 0 ELSE 1 END", plus(&reached, gap_days));
        let marked = format!("SELECT person_id, start_date, end_date, {opens} AS opens FROM {spans}");
        let numbered = format!("SELECT *, SUM(opens) OVER ({by_start}) AS era FROM ({marked}) m");
        Ok(self.add(
            "eras",
            format!("SELECT person_id, MIN(start_date) AS start_date, MAX(end_date) AS end_date\nFROM ({numbered}) n GROUP BY person_id, era"),
        ))
    }
}

fn check_gap(gap_days: i64) -> Result<()> {
    if gap_days < 0 {
        Err(DefinitionError::Unsupported("a negative gap between eras".to_owned()))
    } else {
        Ok(())
    }
}
