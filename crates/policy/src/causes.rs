//! What a researcher is told when an answer is withheld.
//!
//! One secret flag stands for every cause, so the true one is known to nobody. The message is fixed before the query runs,
//! and names the cause that the query's text and the public sizes make likeliest.

use trefoil_sql::{JoinKind, Rel, Scalar};

use crate::{Clearance, Disclosure};

const TO_MASK: &str = "put `SET small_cells = 'mark';` before the query";

/// The public facts about a query that tell why it may be withheld.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Causes {
    /// Whether the answer is made of groups.
    pub has_groups: bool,
    /// Whether a condition picks among those groups, as `HAVING` does. It is most often there to drop the small ones.
    pub picks_groups: bool,
    /// Whether the query leaves out those who have a match, as `NOT EXISTS` does.
    pub has_exclusion: bool,
    /// A table that the query reads, and to which no row has been uploaded.
    pub empty_table: Option<String>,
}

/// Whether `rel` drops rows for having a match.
pub(crate) fn has_exclusion(rel: &Rel) -> bool {
    fn negates(condition: &Scalar, mark: &Scalar) -> bool {
        *condition == !mark.clone() || condition.children().into_iter().any(|term| negates(term, mark))
    }
    let (mut has_any, mut marks, mut conditions) = (false, Vec::new(), Vec::new());
    rel.walk(&mut |node| match node {
        Rel::Join { kind: JoinKind::Anti, .. } => has_any = true,
        Rel::Join { kind: JoinKind::Mark(mark), .. } => marks.push(Scalar::from(*mark)),
        Rel::Filter { predicate, .. } => conditions.push(predicate.clone()),
        _ => {}
    });
    has_any || marks.iter().any(|mark| conditions.iter().any(|condition| negates(condition, mark)))
}

impl Disclosure {
    /// What the researcher is told when a small cell withholds the answer. With suppression, that happens only if a row can
    /// neither be shown nor left out.
    pub fn withheld_message(self, causes: &Causes) -> String {
        let (least, is_self_service) = (self.min_cell, self.clearance == Clearance::SelfService);
        let small = format!("a cell has fewer than {least} patients");
        let has_exclusion = causes.has_exclusion && is_self_service;
        let exclusion = format!(
            "Those whom NOT EXISTS or NOT IN excludes must themselves be at least {least}: leave the exclusion out, or widen it"
        );
        let why = match causes {
            Causes { empty_table: Some(table), .. } if !self.shows_zeros => {
                format!("{small}, since the table {table} is empty. A hospital must first upload rows to it")
            }
            _ if self.suppresses => format!(
                "a small cell would take large rows with it, since it decides whether they are there \
                 (HAVING, a join, a subquery) or their place (ORDER BY, LIMIT). Filter and order by the keys, or by \
                 COUNT(DISTINCT patient). Or a row is made of small groups, which may or may not have {least} patients \
                 together: aggregate in one step"
            ),
            Causes { has_groups: true, .. } => {
                let or_none = match self.shows_zeros {
                    true => "",
                    false => ", or none, like a group without a match in a LEFT JOIN",
                };
                let also = if has_exclusion { format!(". {exclusion}") } else { String::new() };
                let outside = if is_self_service { " in it or outside it" } else { "" };
                format!("{small}{outside}{or_none}. To see the other cells, {TO_MASK}{also}")
            }
            _ if has_exclusion => format!("{small}, most likely in its exclusion. {exclusion}"),
            _ => {
                let or_none = if self.shows_zeros { "" } else { ", or none" };
                let drops = if is_self_service { ", or a condition leaves out so few" } else { "" };
                format!(
                    "{small}{or_none}{drops}. Check the codes, and widen the conditions or remove one. \
                     To see any other cells, {TO_MASK}"
                )
            }
        };
        format!("withheld by the disclosure policy: {why}")
    }
}
