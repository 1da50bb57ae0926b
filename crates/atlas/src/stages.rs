//! A definition's stages, each a common table expression: entry, inclusion, exit, and the joining of entries into eras.

use crate::conditions::Condition;
use crate::criteria::{EVENT, Reading, Told, is_first};
use crate::definition::{Definition, Limit, Observed, Period};
use crate::values::{all, date_of};
use crate::writer::{Facts, Writer};
use crate::{DefinitionError, Result};

impl Definition {
    /// The names of the steps of its attrition: the entry, and then each inclusion rule.
    pub fn steps(&self) -> Vec<String> {
        let rules = self.inclusion_rules.iter().zip(1..);
        let names = rules.map(|(rule, number)| rule.name.clone().unwrap_or_else(|| format!("Rule {number}")));
        ["Entry".to_owned()].into_iter().chain(names).collect()
    }

    /// A query that gives one row. For each of the steps, it counts the people with an event that has passed it and all before.
    pub fn attrition(&self) -> Result<String> {
        let mut writer = Writer::new(self);
        let (events, steps) = writer.qualified(None)?;
        let (table, passes) = writer.people_passing(events, &steps);
        let flags = passes.iter().enumerate().map(|(step, passes)| format!(",\n{passes} AS step_{step}"));
        let flagged =
            writer.add("steps", format!("SELECT person_id{}\nFROM {table} e", flags.collect::<String>()));
        let count = |step| format!("COUNT(DISTINCT person_id) FILTER (WHERE step_{step}) AS people_{step}");
        let counts: Vec<String> = (0..steps.len()).map(count).collect();
        Ok(writer.finish(&format!("SELECT {}\nFROM {flagged}", counts.join(",\n"))))
    }

    /// A query that gives `subject_id`, `cohort_start_date` and `cohort_end_date`.
    pub fn cohort(&self) -> Result<String> {
        let mut writer = Writer::new(self);
        let end = writer.end_date()?;
        let (events, steps) = writer.qualified(Some(&end))?;
        let mut included = writer.passing_in_each_period(events, Condition::all(steps));
        if included.rows != Rows::People {
            included = writer.limited(included, self.expression_limit, "start_date");
        }
        let ends = format!("(SELECT person_id, start_date, {end} AS end_date FROM {} e)", included.table);
        let mut entries = writer.filtered("entries", &ends, "end_date IS NOT NULL");
        if included.rows != Rows::People {
            entries = writer.eras(&entries, self.collapse_settings.era_pad)?;
        }
        let Period { start_date, end_date } = &self.censor_window;
        let cut = |function, column: &str, day: &Option<String>| match day.as_deref() {
            None | Some("") => Ok(column.to_owned()),
            Some(day) => date_of(day).map(|day| format!("{function}({column}, {day})")),
        };
        let (start, end) = (cut("GREATEST", "start_date", start_date)?, cut("LEAST", "end_date", end_date)?);
        let is_cut = start_date.is_some() || end_date.is_some();
        let filter = if is_cut { format!(" WHERE {start} <= {end}") } else { String::new() };
        Ok(writer.finish(&format!(
            "SELECT person_id AS subject_id, {start} AS cohort_start_date, {end} AS cohort_end_date FROM {entries}{filter}"
        )))
    }
}

/// A table of entry events.
#[derive(Clone)]
struct Events {
    table: String,
    rows: Rows,
    /// What a later stage reads of an event, besides whose it is and its day.
    told_apart: Told,
    /// Whether no person has two.
    are_firsts: bool,
}

/// What each row of such a table is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rows {
    /// An event, which has no period yet.
    Events,
    /// An event in its longest period, which stands for all its periods.
    Longest,
    /// An event in one of its periods.
    Pairs,
    /// A person's only event, in its only period.
    People,
}

impl Writer<'_> {
    fn observed(&self) -> Observed {
        self.definition.primary_criteria.observation_window
    }

    /// The events by which people may enter, and what each step asks of them. `exit` is the SQL of their ends, if those are wanted.
    fn qualified(&mut self, exit: Option<&str>) -> Result<(Events, Vec<Condition>)> {
        let Definition { primary_criteria, additional_criteria, qualified_limit, inclusion_rules, .. } =
            self.definition;
        let additional = additional_criteria.iter().map(|group| self.group(group, self.observed()));
        let mut steps = vec![Condition::all(additional.collect::<Result<_>>()?)];
        for rule in inclusion_rules {
            steps.push(self.group(&rule.expression, self.observed())?);
        }
        let is_limited_again = additional_criteria.is_some() && *qualified_limit != Limit::All;
        let later = String::from_iter(steps.iter().map(Condition::sql).chain(exit.map(str::to_owned)));
        let mut events = self.entry(Told::by(&later, "e"))?;
        if primary_criteria.primary_criteria_limit != Limit::All {
            events = self.longest(events);
            events = self.limited(events, primary_criteria.primary_criteria_limit, "sort_date");
        } else if is_limited_again {
            let additional = std::mem::replace(&mut steps[0], Condition::all(Vec::new()));
            let keeps_period = exit.is_some() || steps.iter().any(Condition::reads_period);
            let qualified = if keeps_period {
                self.passing_in_each_period(events, additional)
            } else {
                let (table, passes) = self.people_passing(events.clone(), &[additional]);
                Events {
                    table: self.filtered("qualified", &table, &passes[0]),
                    rows: Rows::Longest,
                    ..events
                }
            };
            events = self.limited(qualified, *qualified_limit, "start_date");
        }
        Ok((events, steps))
    }

    fn entry(&mut self, told_apart: Told) -> Result<Events> {
        let criteria = &self.definition.primary_criteria.criteria_list;
        let are_firsts = matches!(&criteria[..], [only] if is_first(only));
        let reading = Reading { told_apart, counts: are_firsts, counts_copies: false };
        let selects =
            criteria.iter().map(|it| Ok(format!("SELECT {EVENT} FROM {}", self.records(it, reading)?.table)));
        let selects: Vec<String> = selects.collect::<Result<_>>()?;
        if selects.is_empty() {
            return Err(DefinitionError::Invalid("it has no entry event".to_owned()));
        }
        let mut table = self.add("events", selects.join("\nUNION ALL "));
        // A scan has one row for a record that two criteria take, and each rule is then asked once.
        let is_dated_by_user =
            criteria.iter().flat_map(|it| it.values()).any(|it| it.contains_key("UserDefinedPeriod"));
        if selects.len() > 1 && told_apart == Told::Alike && !is_dated_by_user {
            let alike = "0 AS event_id, start_date, start_date AS end_date, start_date AS sort_date, 0 AS visit_id, 0 AS concept_id";
            table = self.add(
                "days",
                format!("SELECT person_id, {alike} FROM {table} GROUP BY person_id, start_date"),
            );
        }
        Ok(Events {
            table,
            rows: Rows::Events,
            told_apart: told_apart.max(if is_dated_by_user { Told::ByEnd } else { Told::Alike }),
            are_firsts,
        })
    }

    fn longest(&mut self, events: Events) -> Events {
        Events {
            table: self.in_longest_period(&events.table, self.observed()),
            rows: Rows::Longest,
            ..events
        }
    }

    /// The events, each in the periods in which it passes. A period may be left out where a longer one is there.
    fn passing_in_each_period(&mut self, events: Events, condition: Condition) -> Events {
        let (events, passes) = self.tried_in_each_period(events, &[condition]);
        Events { table: self.filtered("passing", &events.table, &passes[0]), ..events }
    }

    /// A table, and for each of the `steps` the SQL that a row of it passes that and all before. Of its rows, only the
    /// people and their events matter, and not the periods.
    fn people_passing(&mut self, events: Events, steps: &[Condition]) -> (String, Vec<String>) {
        if self.needs_each_period(&events, steps) {
            let longest = self.longest(events.clone());
            if let Some(found) = self.in_any_period(&longest.table, steps, self.observed()) {
                return found;
            }
        }
        let (events, passes) = self.tried_in_each_period(events, steps);
        (events.table, passes)
    }

    fn needs_each_period(&self, events: &Events, steps: &[Condition]) -> bool {
        events.rows == Rows::Events && !steps.iter().all(Condition::suits_longest_period)
    }

    /// The events in their periods, and for each of the `steps` the SQL that a row passes that and all before.
    fn tried_in_each_period(&mut self, events: Events, steps: &[Condition]) -> (Events, Vec<String>) {
        let mut facts = Facts::default();
        let (events, passes): (Events, Vec<String>) = if self.needs_each_period(&events, steps) {
            let in_pair = |step| {
                self.formula(step, true, &mut facts)
                    .map_or_else(|| step.sql(), |it| it.in_one_period(&mut facts))
            };
            let passes = steps.iter().map(in_pair).collect();
            let table = facts.attach(&events.table, self);
            (
                Events { table: self.in_each_period(&table, self.observed()), rows: Rows::Pairs, ..events },
                passes,
            )
        } else if events.rows == Rows::Events {
            (self.longest(events), steps.iter().map(|step| self.in_only_period(step)).collect())
        } else {
            (events, steps.iter().map(Condition::sql).collect())
        };
        let rules: String =
            passes.iter().enumerate().map(|(step, sql)| format!(",\n{sql} AS rule_{step}")).collect();
        let table = self.add("tried", format!("SELECT e.*{rules}\nFROM {} e", events.table));
        let rules: Vec<String> = (0..steps.len()).map(|step| format!("e.rule_{step}")).collect();
        (Events { table, ..events }, (1..=steps.len()).map(|count| all(&rules[..count])).collect())
    }

    /// Each person's first or last event, or all of them. Of one day's events, it keeps the one with the lowest id, then the
    /// earliest end, then the lowest visit, and of that one's periods the longest. Ties are broken only as far as a later stage could tell, since that costs gates.
    fn limited(&mut self, events: Events, limit: Limit, date: &str) -> Events {
        let is_single = events.are_firsts && events.rows != Rows::Pairs;
        let mut order = match limit {
            Limit::All if !is_single => return events,
            Limit::All | Limit::First => date.to_owned(),
            Limit::Last => format!("{date} DESC"),
        };
        if events.told_apart != Told::Alike {
            order +=
                if date == "sort_date" { ", event_id, end_date" } else { ", sort_date, event_id, end_date" };
        }
        if events.told_apart >= Told::ByVisit {
            order += ", visit_id";
        }
        if events.rows == Rows::Pairs {
            order += ", period_end DESC, period_start";
        }
        let place = format!("ROW_NUMBER() OVER (PARTITION BY person_id ORDER BY {order})");
        let rows = match is_single {
            true => events.table.clone(),
            false => format!("(SELECT *, {place} AS place FROM {}) e WHERE place = 1", events.table),
        };
        let table = self.add("limited", format!("SELECT {EVENT}, period_start, period_end FROM {rows}"));
        Events { table, rows: Rows::People, ..events }
    }
}
