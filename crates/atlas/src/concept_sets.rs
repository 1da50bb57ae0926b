//! Concept sets, as queries of the vocabulary. The parties answer those in the clear.

use crate::definition::{ConceptSet, ConceptSetItem};

pub(crate) const STEM: &str = "concept_set";

/// The name of a set's common table expression.
pub(crate) fn name(id: u32) -> String {
    format!("{STEM}_{id}")
}

/// The concepts that are included and not excluded.
pub(crate) fn query(set: &ConceptSet) -> String {
    let (excluded, included): (Vec<_>, Vec<_>) =
        set.expression.items.iter().partition(|item| item.is_excluded);
    match (with_mapped(&included), with_mapped(&excluded)) {
        (None, _) => "SELECT 0 AS concept_id WHERE FALSE".to_owned(),
        (Some(included), None) => included,
        (Some(included), Some(excluded)) => format!("({included})\nEXCEPT ({excluded})"),
    }
}

fn with_mapped(items: &[&ConceptSetItem]) -> Option<String> {
    let standard = with_descendants(items)?;
    let mapped: Vec<_> = items.iter().copied().filter(|item| item.include_mapped).collect();
    let Some(targets) = with_descendants(&mapped) else { return Some(standard) };
    Some(format!(
        "{standard}\nUNION SELECT concept_id_1 FROM concept_relationship \
         WHERE relationship_id = 'Maps to' AND invalid_reason IS NULL AND concept_id_2 IN ({targets})"
    ))
}

fn with_descendants(items: &[&ConceptSetItem]) -> Option<String> {
    let named = format!("SELECT concept_id FROM concept WHERE concept_id IN ({})", ids(items.iter())?);
    let Some(ancestors) = ids(items.iter().filter(|item| item.include_descendants)) else {
        return Some(named);
    };
    Some(format!(
        "{named}\nUNION SELECT concept_id FROM concept JOIN concept_ancestor ON descendant_concept_id = concept_id \
         WHERE invalid_reason IS NULL AND ancestor_concept_id IN ({ancestors})"
    ))
}

fn ids<'a>(items: impl Iterator<Item = &'a &'a ConceptSetItem>) -> Option<String> {
    let ids: Vec<String> = items.map(|item| item.concept.id.to_string()).collect();
    (!ids.is_empty()).then(|| ids.join(", "))
}
