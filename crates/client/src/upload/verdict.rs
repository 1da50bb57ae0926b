//! What a hospital is told when the three parties do not say the same.
//!
//! A refusal says that nothing has changed, and a hospital may then send its rows under another name. A corrupt party
//! can refuse a batch and merge it all the same, so once a change has been asked for, a refusal takes two parties.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};
use trefoil_store::upload::{Effect, Failure, LostSharing, Places, SignedReceipt, Stamp, Statement};
use trefoil_store::{BatchName, Digest};
use trefoil_wire::{PARTIES, Party, stretched};

use super::Listed;
use super::party::Outcome;

/// How long after one party's refusal a second is waited for. Honest parties refuse for the same reason.
const SECOND_REFUSAL_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
const MAX_BATCHES_NAMED: usize = 100;

/// The three parties' answers, in their order.
///
/// One that has answered is asked again until the others have too. If it comes back with an old disk before they have
/// heard of its snapshot, it knows nothing of the request, and they would wait for it for ever.
pub(super) async fn of<T, F>(ask: impl Fn(Party) -> F) -> Result<Vec<T>, Failure>
where
    F: Future<Output = Result<T, Failure>>,
{
    let (ask, ended) = (&ask, &watch::Sender::new(0));
    let keep_asking = |party| async move {
        let first = ask(party).await;
        ended.send_modify(|count| *count += 1);
        let (mut answer, mut count) = (first?, ended.subscribe());
        loop {
            let again = async {
                sleep(ASK_AGAIN_AFTER).await;
                ask(party).await
            };
            tokio::select! {
                biased;
                _ = count.wait_for(|&count| count == PARTIES).map(drop) => return Ok(answer),
                newer = again => answer = newer?,
            }
        }
    };
    weigh(std::array::from_fn(keep_asking)).await
}

async fn weigh<T>(calls: [impl Future<Output = Result<T, Failure>>; PARTIES]) -> Result<Vec<T>, Failure> {
    let numbered = calls.into_iter().enumerate().map(|(party, call)| async move { (party, call.await) });
    let (mut calls, mut answers) = (numbered.collect::<FuturesUnordered<_>>(), Vec::new());
    while let Some((party, ending)) = calls.next().await {
        match ending {
            Ok(answer) => answers.push((party, answer)),
            Err(Failure::Refused(why)) => {
                return Err(seconded(why, calls.map(|(_, ending)| ending.err())).await);
            }
            Err(failure) => return Err(failure),
        }
    }
    answers.sort_by_key(|(party, _)| *party);
    Ok(answers.into_iter().map(|(_, answer)| answer).collect())
}

/// What one party's refusal comes to, given how the `others` end.
async fn seconded(why: String, mut others: impl futures::Stream<Item = Option<Failure>> + Unpin) -> Failure {
    let deadline = Instant::now() + stretched(SECOND_REFUSAL_TIMEOUT);
    while let Ok(Some(ending)) = timeout_at(deadline, others.next()).await {
        match ending {
            // One of the two is honest, and it is not known which.
            Some(Failure::Refused(second)) => return Failure::Refused(format!("{why}; {second}")),
            Some(tampered @ Failure::Tampered(_)) => return tampered,
            _ => {}
        }
    }
    Failure::Unavailable(format!(
        "one party alone refuses, so the change may be made all the same. Run the same command again. It says: {why:?}"
    ))
}

/// The sharing that two parties call lost, as both holders of a lost share do.
pub(super) fn lost_sharing(outcomes: &[Outcome]) -> Option<LostSharing> {
    said_twice(outcomes.iter().filter_map(|it| if let Outcome::Lost(lost) = it { Some(lost) } else { None }))
}

/// Fails unless every party has given a receipt.
pub(super) fn receipts(outcomes: Vec<Outcome>) -> Result<Vec<SignedReceipt>, Failure> {
    let receipt = |(party, outcome)| match outcome {
        Outcome::Held(receipt, _) => Ok(*receipt),
        Outcome::Lost(_) => Err(Failure::Unavailable("it has lost shares of the batch".into()).at(party)),
    };
    outcomes.into_iter().enumerate().map(receipt).collect()
}

/// A failure before anything was asked for. An earlier try may have gone through, whatever the party says.
pub(super) fn turned_away(failure: Failure) -> Failure {
    match failure {
        Failure::Refused(why) => Failure::Refused(format!("{why}. Nothing was sent; keep the batch's name")),
        other => other,
    }
}

/// Any failure of an upload but a refusal may be in one party's words alone, so they are not left to be the last.
pub(super) fn undecided(mut failure: Failure) -> Failure {
    if let Failure::Unavailable(why) | Failure::Tampered(why) = &mut failure {
        why.push_str(". The rows may be in, so keep the batch's name, whatever a party says");
    }
    failure
}

/// Says who lists each of the batches on which the parties differ.
pub(super) fn disagreement(names: &[BatchName], listed: &Listed) -> Failure {
    let said = |name: &BatchName, party| match listed.get(name).and_then(|receipts| receipts.get(&party)) {
        Some(Statement::Lost(_)) => format!("party {party} has lost shares of it"),
        Some(Statement::Signed(signed)) if signed.receipt.fate.withdrawn.is_some() => {
            format!("party {party} lists it as withdrawn")
        }
        Some(Statement::Signed(signed)) => {
            format!("party {party} lists it since snapshot {}", signed.receipt.fate.added.number)
        }
        None => format!("party {party} does not list it"),
    };
    // An honest party's batches come first, so that invented ones cannot crowd them out.
    let mut names: Vec<_> = names.iter().collect();
    names.sort_by_key(|name| listed.get(name).is_none_or(|receipts| receipts.len() < 2));
    let line =
        |name: &&BatchName| format!("\n{:?}: {}", name.name, [0, 1, 2].map(|it| said(name, it)).join(", "));
    Failure::Unavailable(format!(
        "the parties differ on {} of the batches. If that lasts, tell the three operators.{}",
        names.len(),
        names.iter().take(MAX_BATCHES_NAMED).map(line).collect::<String>()
    ))
}

/// The stamp for a try with this `intent`. One party alone can neither raise it nor lower it.
pub(super) fn stamp(places: &[Places], commands: &[Digest]) -> Stamp {
    let sent = middle(places, |it| it.last).last.saturating_add(1);
    let place_of = |command| said_twice(places.iter().filter_map(|it| it.waiting.get(command)));
    Stamp { place: commands.iter().find_map(place_of).unwrap_or(sent), sent, after: None }
}

/// Of the three parties' replies, the one whose `key` lies between the others'. It so lies between those of the honest two.
pub(super) fn middle<T, K: Ord>(said: &[T], key: impl Fn(&T) -> K) -> &T {
    let mut said = Vec::from_iter(said);
    said.sort_by_key(|it| key(it));
    said[PARTIES / 2]
}

/// What two parties say that a batch has done.
pub(super) fn effect(outcomes: &[Outcome]) -> Option<Effect> {
    said_twice(
        outcomes
            .iter()
            .filter_map(|it| if let Outcome::Held(_, effect) = it { effect.as_ref() } else { None }),
    )
}

pub(super) fn said_twice<'a, T: Clone + PartialEq + 'a>(
    said: impl Iterator<Item = &'a T> + Clone,
) -> Option<T> {
    said.clone().find(|one| said.clone().filter(|other| other == one).count() > 1).cloned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_party_that_has_given_its_receipt_is_asked_again_while_the_others_wait_for_it() {
        let (asked, watched) = watch::channel(0);
        let ask = async |party| {
            asked.send_modify(|count| *count += usize::from(party == 0));
            if party != 0 {
                watched.clone().wait_for(|&count| count > 1).await.unwrap();
            }
            Ok(party)
        };
        assert_eq!(tokio::time::timeout(30 * ASK_AGAIN_AFTER, of(ask)).await, Ok(Ok(vec![0, 1, 2])));
    }

    #[test]
    fn one_party_cannot_move_a_change() {
        let intent = Digest::default();
        let told = |last, place: Option<u64>| Places {
            last,
            waiting: place.map(|it| (intent, it)).into_iter().collect(),
        };
        for (lie, sent) in [(0, 11), (u64::MAX, 13)] {
            let new = [told(10, None), told(lie, Some(1)), told(12, None)];
            assert_eq!(stamp(&new, &[intent]), Stamp { place: sent, sent, after: None });
            let waiting = [told(10, Some(5)), told(lie, None), told(12, Some(5))];
            assert_eq!(stamp(&waiting, &[intent]), Stamp { place: 5, sent, after: None });
        }
    }

    #[test]
    fn one_party_s_word_that_a_batch_is_lost_sends_no_rows_again() {
        let (folder, schema) =
            (trefoil_store::Folder::Upload(Default::default()), trefoil_store::Manifest::default().schema);
        let lost = |content| LostSharing {
            folder,
            schema,
            content: trefoil_store::Digest([content; 32]),
            year: 1,
            claims_bounds: None,
        };
        assert_eq!(lost_sharing(&[1, 2, 2].map(|it| Outcome::Lost(lost(it)))), Some(lost(2)));
        assert_eq!(lost_sharing(&[Outcome::Lost(lost(1))]), None);
    }
}
