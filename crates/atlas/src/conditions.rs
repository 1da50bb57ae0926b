//! What a group of criteria asks of an event `e`, before it is known which observation period that is tried in.

use crate::criteria::{Reading, Told};
use crate::definition::{Attributes, Correlated, Group, Observed, Occurrence, Quantifier};
use crate::matches::{Counted, END, Matches, SAME_PERSON, SAME_VISIT, START, bounds};
use crate::values::{all, any};
use crate::writer::Writer;
use crate::{DefinitionError, Result};

const VISIT: &str = "a.visit_id";

/// It is never NULL.
#[derive(Clone)]
pub(crate) enum Condition {
    /// SQL that reads no period.
    Plain(String),
    Matches(Matches),
    Not(Box<Condition>),
    /// At least so many of these hold.
    AtLeast(i64, Vec<Condition>),
}

impl Condition {
    pub fn all(members: Vec<Condition>) -> Condition {
        Condition::AtLeast(members.len() as i64, members)
    }

    /// Its SQL, given that of each criterion.
    pub fn sql_with(&self, of_matches: &mut dyn FnMut(&Matches) -> String) -> String {
        match self {
            Condition::Plain(sql) => sql.clone(),
            Condition::Matches(matches) => of_matches(matches),
            Condition::Not(inner) => format!("NOT ({})", inner.sql_with(of_matches)),
            Condition::AtLeast(..=0, _) => "TRUE".to_owned(),
            Condition::AtLeast(count, members) => {
                let members: Vec<String> = members.iter().map(|member| member.sql_with(of_matches)).collect();
                match *count {
                    1 => any(members),
                    count if count == members.len() as i64 => format!("({})", all(&members)),
                    count => format!("({} >= {count})", holding(&members)),
                }
            }
        }
    }

    /// Its SQL, for an event that has the start and the end of one period.
    pub fn sql(&self) -> String {
        self.sql_with(&mut Matches::sql)
    }

    /// Whether `test` holds of each criterion, given whether more matches help the event.
    pub fn of_all_criteria(&self, helps: bool, test: &dyn Fn(&Matches, bool) -> bool) -> bool {
        match self {
            Condition::Plain(_) => true,
            Condition::Matches(matches) => test(matches, helps),
            Condition::Not(inner) => inner.of_all_criteria(!helps, test),
            Condition::AtLeast(_, members) => {
                members.iter().all(|member| member.of_all_criteria(helps, test))
            }
        }
    }

    pub fn reads_period(&self) -> bool {
        !self.of_all_criteria(true, &|matches, _| !matches.reads_period())
    }

    /// Whether an event that passes in any of its periods also passes in the one that ends last.
    pub fn suits_longest_period(&self) -> bool {
        self.of_all_criteria(true, &|matches, helps| {
            !matches.reads_period() || helps && matches.grows_with_period_end()
        })
    }
}

/// How many of some conditions hold.
pub(crate) fn holding(members: &[String]) -> String {
    let terms: Vec<String> = members.iter().map(|it| format!("CASE WHEN {it} THEN 1 ELSE 0 END")).collect();
    if terms.is_empty() { "0".to_owned() } else { terms.join("\n  + ") }
}

impl Group {
    pub(crate) fn len(&self) -> usize {
        self.criteria_list.len() + self.demographic_criteria_list.len() + self.groups.len()
    }

    pub(crate) fn wanted(&self) -> Result<i64> {
        self.count.map(i64::from).ok_or(DefinitionError::Invalid("a group lacks its Count".to_owned()))
    }
}

impl Writer<'_> {
    /// The person is known to be `observed` so long around the event.
    pub(crate) fn group(&mut self, group: &Group, observed: Observed) -> Result<Condition> {
        let mut members = self.criteria_of(group, observed)?;
        for inner in &group.groups {
            members.push(self.group(inner, observed)?);
        }
        Ok(match group.quantifier {
            _ if members.is_empty() => Condition::all(members),
            Quantifier::All => Condition::all(members),
            Quantifier::Any => Condition::AtLeast(1, members),
            Quantifier::AtLeast => Condition::AtLeast(group.wanted()?, members),
            Quantifier::AtMost => Condition::Not(Condition::AtLeast(group.wanted()? + 1, members).into()),
        })
    }

    /// The members of a group that are not groups.
    pub(crate) fn criteria_of(&mut self, group: &Group, observed: Observed) -> Result<Vec<Condition>> {
        let mut members = Vec::new();
        for correlated in &group.criteria_list {
            members.push(self.correlated(correlated, observed)?);
        }
        for attributes in &group.demographic_criteria_list {
            members.push(self.demographic(attributes)?);
        }
        Ok(members)
    }

    fn demographic(&mut self, attributes: &Attributes) -> Result<Condition> {
        let mut conditions = self.conditions("a demographic criterion", &[], attributes)?;
        conditions.require_person();
        // The conditions were written for a record `c`, and have no text of the user's in them.
        Ok(Condition::Plain(format!("({})", conditions.of_record().replace("c.", "e."))))
    }

    fn correlated(&mut self, correlated: &Correlated, observed: Observed) -> Result<Condition> {
        let at_least_one = Occurrence { comparison: 2, count: 1, is_distinct: false, count_column: None };
        let occurrence = correlated.occurrence.as_ref().unwrap_or(&at_least_one);
        let (least, too_many) = match (occurrence.comparison, occurrence.count) {
            (0, count) => (count, Some(count + 1)),
            (1, count) => (0, Some(count + 1)),
            (2, count) => (count, None),
            (other, _) => {
                return Err(DefinitionError::Unsupported(format!("the type of occurrence {other}")));
            }
        };
        let own = if correlated.restrict_visit { SAME_VISIT } else { SAME_PERSON };
        let (bounds, counted) = (bounds(correlated, observed), counted(occurrence)?);
        let is_outer = occurrence.comparison == 1;
        let mut matches = Matches { records: String::new(), own, bounds, counted, at_least: 1, is_outer };
        let counts = counted == Counted::Rows && too_many.unwrap_or(least) > 1;
        let told_apart = Told::by(&format!("{} {}", matches.count(), matches.test()), "a");
        let records =
            self.records(&correlated.criteria, Reading { told_apart, counts, counts_copies: counts })?;
        matches.records = match counted {
            Counted::Distinct(VISIT) => self.filtered("with_visit", &records.table, "visit_id IS NOT NULL"),
            _ => records.table,
        };
        if counts && records.has_copies {
            matches.counted = Counted::Copies;
        }
        let at_least = |at_least| match at_least {
            ..=0 => Condition::all(Vec::new()),
            _ => Condition::Matches(Matches { at_least, ..matches.clone() }),
        };
        let not_too_many = too_many.map(|count| Condition::Not(at_least(count).into()));
        Ok(Condition::all((least > 0).then(|| at_least(least)).into_iter().chain(not_too_many).collect()))
    }
}

fn counted(occurrence: &Occurrence) -> Result<Counted> {
    Ok(Counted::Distinct(match occurrence.count_column.as_deref().map(str::to_uppercase).as_deref() {
        _ if !occurrence.is_distinct => return Ok(Counted::Rows),
        None | Some("DOMAIN_CONCEPT" | "DOMAIN_CONCEPT_ID") => "a.concept_id",
        Some("START_DATE") => START,
        Some("END_DATE") => END,
        Some("VISIT_ID" | "VISIT_OCCURRENCE_ID") => VISIT,
        Some(other) => {
            return Err(DefinitionError::Unsupported(format!("counting distinct values of {other}")));
        }
    }))
}
