//! The order of a hospital's changes within one snapshot, which is that of their sending. Calls that overlap may have
//! been sent in either order, but one order has to explain every answer.

use std::collections::BTreeMap;

use super::Answered;
use super::history::{Batch, History};
use crate::record::Name;

/// Each batch's place among those that its hospital has added in the same snapshot, where that matters.
pub type Places = BTreeMap<Name, usize>;

/// Finds places that the calls' times allow and that give the answers. It passes over an answer that none would give.
pub fn settle(history: &History, answered: &[Answered]) -> Places {
    let (mut groups, mut possible) = (history.shared_merges().peekable(), vec![Places::new()]);
    let distinct = answered.iter().map(|&(_, question, answer)| ((answer.snapshot, question), &answer.lines));
    for ((snapshot, question), lines) in BTreeMap::from_iter(distinct) {
        while let Some(group) = groups.next_if(|group| group[0].receipt.added <= snapshot) {
            let orders = orders(history, None, &group);
            let extended = |places: Places| {
                orders
                    .iter()
                    .map(move |it| places.clone().into_iter().chain(it.iter().cloned().zip(0..)).collect())
            };
            possible = possible.into_iter().flat_map(extended).collect();
        }
        if possible.len() > 1 {
            let explains = |it: &&Places| question.answer(&[&history.rows_in(snapshot, it)]) == *lines;
            let left = Vec::from_iter(possible.iter().filter(explains).cloned());
            if !left.is_empty() {
                possible = left;
            }
        }
    }
    possible.swap_remove(0)
}

/// The orders in which these batches may have followed `last`. Neighbours that only add rows commute, so they go by name.
fn orders(history: &History, last: Option<&Batch>, batches: &[&Batch]) -> Vec<Vec<Name>> {
    let mut all = Vec::from_iter(batches.is_empty().then(Vec::new));
    for (index, &next) in batches.iter().enumerate() {
        let rest = [&batches[..index], &batches[index + 1..]].concat();
        let commutes =
            |last: &Batch| history.only_adds(last) && history.only_adds(next) && !last.was_sent_before(next);
        if !rest.iter().any(|it| it.was_sent_before(next))
            && !last.is_some_and(|last| commutes(last) && next.receipt.name < last.receipt.name)
        {
            let prefixed = |order: Vec<Name>| [vec![next.receipt.name.clone()], order].concat();
            all.extend(orders(history, Some(next), &rest).into_iter().map(prefixed));
        }
    }
    all
}
