//! What the basis of a query allows. Each party works this out from public facts.

use serde::{Deserialize, Serialize};
use trefoil_plan::Disclosure;
use trefoil_policy::template;
use trefoil_protocol::approval::Basis;
use trefoil_store::upload::Failure;
use trefoil_wire::{Approval, Budget, Policy, Profile, Role, Rules, Terms, Zeros};

/// The study under which the audit log lists a result that waits for release. No real study has a space in its name.
pub const FOR_RELEASE: &str = "for release";

/// In place of the time, for a query whose times have been checked.
const WHEN_ADMITTED: u64 = 0;
const DAY_S: u64 = 24 * 60 * 60;

/// What one query is allowed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Permit {
    /// The checks that it is compiled with. An open network has none.
    pub disclosure: Option<Disclosure>,
    /// An open network has none. Nor has a result that waits for release, since the steward is shown its size.
    pub budget: Option<Budget>,
    /// For the audit log.
    pub study: Option<String>,
}

/// Why an approval does not allow a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unapproved {
    /// It is forged, its steward has left, or the network file is older than its steward.
    #[error(
        "no steward of this network has signed it, by the network file at hand. If its steward has joined since \
         your profile was made, renew the profile with the later network file"
    )]
    NotSigned,
    /// It is somebody else's.
    #[error("it is for the researcher {0}")]
    OtherResearcher(String),
    /// Its time is over.
    #[error("it has expired; ask the steward for a new one")]
    Expired,
    /// The text is not its template.
    #[error("it is for another query")]
    OtherQuery,
}

/// An approval in the profile that allows `sql`, if there is one. One for this very query goes before a study.
pub fn basis_of(profile: &Profile, sql: &str) -> Basis {
    let (Some(rules), Role::Researcher(researcher)) = (profile.network.policy.rules(), &profile.role) else {
        return Basis::SelfService;
    };
    let fitting = profile.approvals.iter().filter(|it| check(it, rules, researcher, Some(sql)).is_ok());
    let best = fitting.max_by_key(|approval| approval.terms.template.is_some());
    best.map_or(Basis::SelfService, |approval| Basis::Approval(Box::new(approval.clone())))
}

impl Permit {
    /// What `researcher` may do with `sql` on this `basis`.
    pub fn of(basis: &Basis, policy: &Policy, researcher: &str, sql: &str) -> Result<Permit, Failure> {
        Permit::at(basis, policy, researcher, sql, now_s())
    }

    /// The same for a query that has been admitted already, and runs on though its approval has expired since.
    pub fn of_admitted(
        basis: &Basis,
        policy: &Policy,
        researcher: &str,
        sql: &str,
    ) -> Result<Permit, Failure> {
        Permit::at(basis, policy, researcher, sql, WHEN_ADMITTED)
    }

    /// The checks of any query on this `basis`.
    pub fn disclosure(basis: &Basis, rules: &Rules) -> Disclosure {
        let Rules { min_cell, zeros, .. } = *rules;
        match basis {
            Basis::SelfService => {
                Disclosure { shows_zeros: zeros == Zeros::Everybody, ..Disclosure::self_service(min_cell) }
            }
            _ => Disclosure { shows_zeros: zeros != Zeros::Nobody, ..Disclosure::approved(min_cell) },
        }
    }

    fn at(
        basis: &Basis,
        policy: &Policy,
        researcher: &str,
        sql: &str,
        time_s: u64,
    ) -> Result<Permit, Failure> {
        let Some(rules) = policy.rules() else { return Ok(Permit::default()) };
        let disclosure = Some(Permit::disclosure(basis, rules));
        Ok(match basis {
            Basis::SelfService => Permit { disclosure, budget: Some(rules.self_service), study: None },
            Basis::Approval(approval) => {
                let Terms { study, budget, .. } = &approval.terms;
                check_at(approval, rules, researcher, Some(sql), time_s)
                    .map_err(|why| Failure::Refused(format!("the approval {study} does not hold: {why}")))?;
                Permit { disclosure, budget: Some(*budget), study: Some(study.clone()) }
            }
            Basis::Release => Permit { disclosure, budget: None, study: Some(FOR_RELEASE.to_owned()) },
        })
    }
}

/// Whether `approval` holds for `researcher` now, and for `sql` if that is given.
pub fn check(
    approval: &Approval,
    rules: &Rules,
    researcher: &str,
    sql: Option<&str>,
) -> Result<(), Unapproved> {
    check_at(approval, rules, researcher, sql, now_s())
}

fn now_s() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(u64::MAX, |elapsed| elapsed.as_secs())
}

fn check_at(
    approval: &Approval,
    rules: &Rules,
    researcher: &str,
    sql: Option<&str>,
    time_s: u64,
) -> Result<(), Unapproved> {
    let terms = &approval.terms;
    if !rules.has_signer_of(approval) {
        return Err(Unapproved::NotSigned);
    }
    if terms.researcher != researcher {
        return Err(Unapproved::OtherResearcher(terms.researcher.clone()));
    }
    if terms.until_s <= time_s {
        return Err(Unapproved::Expired);
    }
    match (&terms.template, sql) {
        (Some(template), Some(sql)) if !is_instance(template, sql, time_s) => Err(Unapproved::OtherQuery),
        _ => Ok(()),
    }
}

fn is_instance(template: &str, sql: &str, time_s: u64) -> bool {
    let today = (time_s != WHEN_ADMITTED).then_some(time_s / DAY_S);
    // Whether a join passes a bound of the researcher's own choice would tell its number of pairs, which may be masked.
    let [approved, asked] = [template, sql].map(trefoil_plan::join_rows_of);
    let [template, sql] = [template, sql].map(trefoil_plan::without_settings);
    (asked.is_none() || asked == approved)
        && template.zip(sql).is_some_and(|(template, sql)| template::matches(&template, &sql, today))
}
