//! Deciding which side of a forked log gives way.
//!
//! Two honest parties do not fork. But a party that was corrupt may be left with a rival entry, and so may one that
//! restores a backup with an entry that was never acknowledged. The service stops until that party drops it.

use crate::Position;

/// What one party should do about the three logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its log conflicts with no other.
    NoFork,
    /// Its own entry with this number has been acknowledged, so the other party must give way.
    Keep {
        /// The first number at which they differ.
        number: u64,
        /// Who has the rival.
        rival: usize,
    },
    /// A receipt speaks for the rival, so it must drop its entries from this number on.
    GiveWay {
        /// The first number at which they differ.
        number: u64,
    },
    /// Receipts speak for both sides, since all three parties have gone back and then gone on. Operators must choose.
    BothAcknowledged {
        /// The first number at which they differ.
        number: u64,
    },
    /// No receipt speaks for either, and both other parties show the rival. A corrupt one may show each honest party
    /// the other's side, so this alone decides nothing.
    Outvoted {
        /// The first number at which they differ.
        number: u64,
    },
    /// It is one against one, and no receipt speaks for either.
    Undecided {
        /// The first number at which they differ.
        number: u64,
        /// Who has the rival.
        rival: usize,
    },
}

/// `logs` are chains of entries whose signatures have been checked. `acknowledged` are the positions in receipts that
/// all three parties have signed.
pub fn judge(party: usize, logs: &[Vec<Position>; 3], acknowledged: &[Position]) -> Verdict {
    let own = &logs[party];
    let first_difference =
        |rival: usize| Some((own.iter().zip(&logs[rival]).position(|(a, b)| a != b)?, rival));
    let Some((index, rival)) = (0..3).filter_map(first_difference).min() else {
        return judge_lone_entries(party, logs, acknowledged);
    };
    let number = own[index].number;
    // An entry's digest covers all before it, so a receipt speaks for those too.
    let has_receipt = |log: &[Position]| log.iter().skip(index).any(|it| acknowledged.contains(it));
    let rivals: Vec<_> =
        logs.iter().filter(|log| log.get(index).is_some_and(|it| *it != own[index])).collect();
    let is_outvoted = matches!(rivals[..], [one, other] if one[index] == other[index]);
    let has_rival_receipt = rivals.iter().any(|log| has_receipt(log));
    if has_receipt(own) && has_rival_receipt {
        Verdict::BothAcknowledged { number }
    } else if has_receipt(own) {
        Verdict::Keep { number, rival }
    } else if has_rival_receipt {
        Verdict::GiveWay { number }
    } else if is_outvoted {
        Verdict::Outvoted { number }
    } else {
        Verdict::Undecided { number, rival }
    }
}

/// Where no log shows a rival of entries that this party alone has, a receipt may: the others have lost what came before.
fn judge_lone_entries(party: usize, logs: &[Vec<Position>; 3], acknowledged: &[Position]) -> Verdict {
    let shared = (0..3).filter(|&other| other != party).map(|other| logs[other].len()).max().unwrap_or(0);
    let lone = logs[party].iter().skip(shared).rev().take_while(|own| !acknowledged.contains(own));
    match lone.filter(|own| acknowledged.iter().any(|it| it.number == own.number)).last() {
        Some(own) => Verdict::GiveWay { number: own.number },
        None => Verdict::NoFork,
    }
}

/// The same for a fork between a party's log and the `strays` on its own disks, as after a backup was copied over
/// them. The rival is then the party itself.
pub fn judge_strays(
    party: usize,
    log: &[Position],
    strays: &[Position],
    acknowledged: &[Position],
) -> Verdict {
    let first = strays.iter().map(|stray| stray.number).min();
    let Some(number) = first.filter(|number| *number <= log.len() as u64) else { return Verdict::NoFork };
    let has_receipt =
        |side: &[Position]| side.iter().any(|it| it.number >= number && acknowledged.contains(it));
    match (has_receipt(log), has_receipt(strays)) {
        (true, true) => Verdict::BothAcknowledged { number },
        (true, false) => Verdict::Keep { number, rival: party },
        (false, true) => Verdict::GiveWay { number },
        (false, false) => Verdict::Undecided { number, rival: party },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;

    fn log(entries: &[u8]) -> Vec<Position> {
        (1..).zip(entries).map(|(number, &byte)| Position { number, digest: Digest([byte; 32]) }).collect()
    }

    #[test]
    fn a_receipt_outweighs_a_majority() {
        let (rival, real) = (log(&[1, 9]), log(&[1, 2, 3]));
        let logs = [rival.clone(), rival, real.clone()];
        assert_eq!(judge(2, &logs, &[real[2]]), Verdict::Keep { number: 2, rival: 0 });
        assert_eq!(judge(0, &logs, &[real[2]]), Verdict::GiveWay { number: 2 });
        assert_eq!(judge(2, &logs, &[real[0]]), Verdict::Outvoted { number: 2 });
    }

    #[test]
    fn receipts_for_both_sides_decide_nothing() {
        let logs = [log(&[1, 9]), log(&[1, 2]), log(&[1, 2])];
        let (both, verdict) = ([logs[0][1], logs[1][1]], Verdict::BothAcknowledged { number: 2 });
        assert_eq!([0, 1, 2].map(|party| judge(party, &logs, &both)), [verdict; 3]);
        assert_eq!(judge_strays(0, &logs[0], &logs[1][1..], &both), verdict);
        assert_eq!(judge_strays(0, &logs[0], &logs[1][1..], &both[1..]), Verdict::GiveWay { number: 2 });
    }

    #[test]
    fn a_receipt_outweighs_an_entry_that_one_party_alone_has() {
        let (rival, receipt) = (log(&[1, 9]), &log(&[1, 2])[1..]);
        assert_eq!(judge(0, &[rival.clone(), log(&[]), log(&[])], receipt), Verdict::GiveWay { number: 2 });
        assert_eq!(judge(0, &[rival.clone(), rival, log(&[])], receipt), Verdict::NoFork);
    }

    #[test]
    fn one_against_one_needs_a_receipt() {
        let logs = [log(&[1, 9]), log(&[]), log(&[1, 2])];
        assert_eq!(judge(1, &logs, &[]), Verdict::NoFork);
        assert_eq!(judge(0, &logs, &log(&[1])), Verdict::Undecided { number: 2, rival: 2 });
        assert_eq!(judge(0, &logs, &log(&[1, 2])), Verdict::GiveWay { number: 2 });
    }

    #[test]
    fn a_receipt_speaks_for_all_before_it_and_for_nothing_after() {
        let (own, rival) = (log(&[1, 9, 8]), log(&[1, 2]));
        assert_eq!(judge(0, &[own.clone(), log(&[]), log(&[])], &[rival[1], own[2]]), Verdict::NoFork);
        assert_eq!(judge_strays(0, &own, &rival[1..], &own[..1]), Verdict::Undecided { number: 2, rival: 0 });
        assert_eq!(judge_strays(0, &own[..1], &own[2..], &own), Verdict::NoFork);
    }
}
