//! Puts the three parties' shares of a result together.

use serde::Serialize;
use trefoil_bits::Plane;
use trefoil_mpc::Shared;
use trefoil_operators::Rows;
use trefoil_protocol::job::{Delivery, Outcome};
use trefoil_protocol::query::Admission;
use trefoil_store::upload::Failure;
use trefoil_wire::{Endpoint, PARTIES};

use crate::error::QueryError;
use crate::names;

/// A query's result.
pub struct Answer {
    /// The table.
    pub rows: Rows,
    /// What it cost.
    pub stats: Stats,
}

/// What a query read and cost, by the parties' own account.
#[derive(Clone, Debug, Serialize)]
pub struct Stats {
    /// The number of the snapshot that was read.
    pub snapshot: u64,
    /// What each party sent to the other two in the attempts whose output was used, proofs included.
    pub bytes_sent: [u64; PARTIES],
    /// What all three sent in the other attempts.
    pub bytes_wasted: u64,
    /// Flights between parties on the longest dependent path.
    pub rounds: u32,
    /// If the snapshot is a retained one that has lost patients: the last snapshot that withdrew some.
    pub changed_by: Option<u64>,
}

impl Stats {
    /// What a researcher must be told, if the snapshot's answers may differ from those that it gave before.
    pub fn notice(&self) -> Option<String> {
        let (number, by) = (self.snapshot, self.changed_by?);
        Some(format!(
            "Snapshot {number} has changed: it lacks the patients who have withdrawn since, last in snapshot {by}."
        ))
    }
}

/// Puts an answer together.
///
/// All that is needed from the parties is asked for before the result is opened. A request that came only afterwards
/// would tell them that the answer was neither withheld nor an error.
pub(crate) async fn open(
    admission: &Admission,
    outcomes: [&Outcome; PARTIES],
    endpoint: &Endpoint,
) -> Result<Answer, QueryError> {
    let vocabulary = names::vocabulary_for(&admission.layout, endpoint).await?;
    let mut answer = Answer::of(admission, outcomes)?;
    if let Some(file) = vocabulary {
        answer.rows = names::complete(answer.rows, &admission.layout, file).await?;
    }
    Ok(answer)
}

/// The admission that all three parties gave.
pub(crate) fn alike([a, b, c]: [&Admission; PARTIES]) -> Result<&Admission, Failure> {
    let different = || Failure::Tampered("the parties compiled the query differently".into());
    (a == b && a == c).then_some(a).ok_or_else(different)
}

impl Answer {
    /// Puts together three outcomes of one lineage.
    pub(crate) fn of(admission: &Admission, outcomes: [&Outcome; PARTIES]) -> Result<Answer, QueryError> {
        let traffic = outcomes.map(|outcome| outcome.traffic);
        let stats = Stats {
            snapshot: admission.snapshot.number,
            bytes_sent: traffic.map(|traffic| traffic.bytes_sent),
            bytes_wasted: traffic.iter().fold(0, |sum, traffic| traffic.bytes_wasted.saturating_add(sum)),
            rounds: traffic.iter().fold(0, |most, traffic| traffic.rounds.max(most)),
            changed_by: admission.changed_by,
        };
        Ok(Answer { rows: admission.layout.decode(&reconstruct(outcomes)?)?, stats })
    }
}

/// Gets each share from both its holders, of whom at least one is honest, and compares them.
fn reconstruct(outcomes: [&Outcome; PARTIES]) -> Result<Vec<Plane>, Failure> {
    let malformed = || Failure::Tampered("the parties' shares of the result differ in size".into());
    let [Some(a), Some(b), Some(c)] = outcomes.map(shares) else { return Err(malformed()) };
    if a.len() != b.len() || a.len() != c.len() {
        return Err(malformed());
    }
    let planes = (0..a.len()).map(|plane| trefoil_mpc::reconstruct([&a[plane], &b[plane], &c[plane]]));
    planes
        .collect::<Result<_, _>>()
        .map_err(|tampering| Failure::Tampered(format!("in the result, {tampering}")))
}

/// A party's shares of the result's planes, unless they are malformed.
fn shares(outcome: &Outcome) -> Option<Vec<Shared>> {
    let [group] = &outcome.groups[..] else { return None };
    let [Delivery::Shares([first, second])] = &group[..] else { return None };
    let (first, second) = (first.planes()?, second.planes()?);
    let alike = first.iter().map(Plane::len).eq(second.iter().map(Plane::len));
    alike.then(|| first.into_iter().zip(second).map(|pair| Shared::new(pair.into())).collect())
}

#[cfg(test)]
mod tests {
    use trefoil_protocol::job::Packed;
    use trefoil_store::Digest;

    use super::*;

    fn outcome(shares: [&Plane; 2]) -> Outcome {
        let groups = vec![vec![Delivery::Shares(shares.map(|share| Packed::new([share])))]];
        Outcome { groups, lineage: Digest::default(), traffic: Default::default() }
    }

    #[test]
    fn no_party_can_alter_or_resize_a_share_of_the_result() {
        let secret = Plane::from_fn(70, |row| row % 3 == 0);
        let held = trefoil_mpc::split(&secret);
        let honest = held.each_ref().map(|held| outcome(held.shares()));
        assert_eq!(reconstruct(honest.each_ref()).unwrap(), [secret]);

        for (party, side) in (0..PARTIES).flat_map(|party| [(party, 0), (party, 1)]) {
            let share = held[party].shares()[side];
            for forged in [Plane::from_fn(70, |row| share.get(row) ^ (row == 69)), share.slice(0, 69)] {
                let (mut shares, mut outcomes) = (held[party].shares(), honest.clone());
                shares[side] = &forged;
                outcomes[party] = outcome(shares);
                assert!(matches!(reconstruct(outcomes.each_ref()), Err(Failure::Tampered(_))));
            }
        }
    }
}
