//! What 0.4.0 kept of each hospital's losses. There, any refresh with an opt-out list was an answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trefoil_store::catalog::Catalog;
use trefoil_store::recovery::{Loss, Lost};
use trefoil_store::{Digest, Mirrored, StoreError, Versioned};

use crate::continuity::{self, Announced, Kind, Situation, Standing, fingerprint};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    Confirmed,
    Awaited,
    /// A refresh after the snapshot with this number is due, or has gone in.
    RefreshAfter(u64),
    /// The same, but it is due only while the party's gap is open.
    Refreshing(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HospitalRecord {
    restores: BTreeSet<Digest>,
    answer: Answer,
    losses: BTreeMap<Loss, Report>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Report {
    /// The number of the newest snapshot at the report.
    head: u64,
    /// True if only a refresh after that one makes the loss good.
    needs_later_refresh: bool,
}

impl HospitalRecord {
    /// By hospital.
    pub(crate) async fn read_all(
        catalog: &dyn Catalog,
        store: &str,
    ) -> Result<BTreeMap<u32, Self>, StoreError> {
        let all = Mirrored::<Versioned<Self>>::peek(catalog, store, "recovery/").await?;
        Ok(all.into_iter().filter_map(|(number, it)| Some((number.parse().ok()?, it.value))).collect())
    }

    /// Today's record, in which all that was settled stays so.
    pub(crate) fn convert(&self, now: &Situation) -> continuity::HospitalRecord {
        let mut record = continuity::HospitalRecord::default();
        let refresh_after =
            |number| now.refreshes().filter(|(it, _)| it.added > number).min_by_key(|(it, _)| it.added);
        let standing = match self.answer {
            Answer::RefreshAfter(number) | Answer::Refreshing(number)
                if let Some((_, refresh)) = refresh_after(number) =>
            {
                let restores = self.restores.clone();
                record.answers.push(Announced { refresh, restores, is_last: true, ..Announced::default() });
                None
            }
            Answer::Refreshing(_) => None,
            Answer::RefreshAfter(since) => Some(Standing::Awaited { since, may_confirm: false }),
            // It had no rows then, so any that it has now have followed its answer.
            Answer::Awaited if now.has_rows() => Some(Standing::Confirmed),
            Answer::Awaited => Some(Standing::Awaited { since: now.head, may_confirm: true }),
            Answer::Confirmed => Some(Standing::Confirmed),
        };
        record.restores.extend(self.restores.iter().filter_map(|&name| Some((name, standing?))));
        record.losses.extend(self.losses.keys().cloned());
        for (loss, report) in &self.losses {
            let Some(refresh) = self.made_good_by(loss, report, now) else { continue };
            let made_good = BTreeSet::from([fingerprint(loss)]);
            match record.answers.iter_mut().find(|it| it.refresh == refresh) {
                Some(answer) => answer.made_good.extend(made_good),
                None => record.answers.push(Announced { refresh, made_good, ..Announced::default() }),
            }
        }
        record
    }

    fn made_good_by(&self, loss: &Loss, report: &Report, now: &Situation) -> Option<Digest> {
        let ended = match &loss.change {
            Lost::Withdrawal(name) => self.end_of_list(name, loss, now)?,
            _ => 0,
        };
        let following = now.refreshes().filter(|(it, _)| {
            it.added >= ended
                && (it.added > report.head || !report.needs_later_refresh && it.time_s > loss.time_s)
        });
        following.min_by_key(|(it, _)| it.added).map(|(_, refresh)| refresh)
    }

    /// When the list whose end is this `loss` was ended again. It is 0 if none had to be, and `None` if that is still due.
    fn end_of_list(&self, name: &str, loss: &Loss, now: &Situation) -> Option<u64> {
        let was_list = self.losses.keys().any(|it| matches!(&it.change, Lost::List(list) if list == name));
        let again = format!("{name:.40}-again-");
        let mut lists = now.batches.iter().filter(|it| it.kind == Kind::List);
        let sent_again = lists.find(|it| was_list && (it.name == name || it.name.starts_with(&again)));
        match now.batch_before(name, loss).filter(|it| it.kind == Kind::List).or(sent_again) {
            Some(list) => list.superseded.or(list.withdrawn),
            None => (!was_list || !now.retained_batches().any(|it| it.time_s <= loss.time_s)).then_some(0),
        }
    }
}

#[cfg(test)]
mod tests {
    use trefoil_store::recovery::Due;
    use trefoil_store::{Position, decode, encode};

    use super::*;
    use crate::continuity::Logged;

    #[test]
    fn what_was_settled_stays_settled_and_what_was_due_stays_due() {
        let (restore, snapshot) = (Digest([1; 32]), Position { number: 3, ..Position::default() });
        let loss = Loss { time_s: 3, change: Lost::List("out".into()), snapshot };
        let logged = |kind, added: u64| Logged {
            name: added.to_string(),
            kind,
            time_s: 10 * added,
            added,
            withdrawn: None,
            superseded: None,
            is_stored: true,
        };
        let before = Situation { head: 1, batches: vec![logged(Kind::Rows, 1)], ..Situation::default() };
        let mut after = Situation { head: 2, ..before.clone() };
        after.batches.push(logged(Kind::Refresh(Digest([2; 32])), 2));
        // The bytes of the variants, and of a report at snapshot 1.
        let dues = |answer: &[u8], losses: &[&Loss], now: &Situation| {
            let losses = Vec::from_iter(losses.iter().map(|loss| (loss, (1u64, true))));
            let bytes = [&encode(&vec![restore])[..], answer, &encode(&losses)].concat();
            Vec::from_iter(decode::<HospitalRecord>(&bytes).unwrap().convert(now).dues(now))
        };
        let in_gap = Situation { restores: [restore].into(), ..before.clone() };
        assert_eq!(dues(&[0], &[], &in_gap), []);
        assert_eq!(dues(&[1], &[], &Situation::default()), [Due::ConfirmOrRefresh]);
        assert_eq!(dues(&[1], &[], &before), []);
        assert_eq!(dues(&[3, 1], &[], &before), []);
        for (answer, losses) in [(&[2, 1][..], &[][..]), (&[2, 1], &[&loss]), (&[0], &[&loss])] {
            assert_eq!(dues(answer, losses, &before), [Due::Refresh]);
            assert_eq!(dues(answer, losses, &after), []);
        }
    }
}
