//! When an event leaves the cohort, and the joining of entries into eras.

use crate::criteria::Reading;
use crate::definition::EndStrategy;
use crate::domains::DRUG_END;
use crate::values::plus;
use crate::writer::Writer;
use crate::{DefinitionError, Result};

impl Writer<'_> {
    /// The day on which the event `e` leaves the cohort: the earliest exit that is not before its start. NULL if there is none.
    pub(crate) fn end_date(&mut self) -> Result<String> {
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
            let events = self.records(criterion, Reading::default())?.table;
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
    pub(crate) fn eras(&mut self, spans: &str, gap_days: i64) -> Result<String> {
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
