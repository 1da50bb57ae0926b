//! On whose authority a query is asked, and what that allows. Each party works this out from public facts.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trefoil_plan::Disclosure;
use trefoil_policy::template;
use trefoil_schema::{HOSPITAL_COLUMN, Schema, Table};
use trefoil_store::upload::Failure;
use trefoil_wire::{Approval, Budget, OptIn, Policy, Profile, Role, Rules, Study, Terms, Zeros};

/// The study under which the audit log lists a result that waits for release. No real study has a space in its name.
const FOR_RELEASE: &str = "for release";
/// Likewise, a hospital's query for its own totals.
const OWN_TOTALS: &str = "own totals";

/// What a researcher relies on in asking a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Basis {
    /// The allow-list.
    SelfService,
    /// A study, a query or a template that a steward has signed.
    Approval(Box<Approval>),
    /// Nothing yet. The result stays in shares until a steward releases it.
    Release,
    /// The study of this name, which reads the hospitals that have opted into it.
    Study(String),
    /// It is no researcher, but this hospital, which asks for the [totals](totals_query) of its own rows.
    OwnTotals(u32),
}

/// What one query is allowed.
#[derive(Clone, Debug, Default)]
pub struct Permit {
    /// The checks that it is compiled with. An open network has none.
    pub disclosure: Option<Disclosure>,
    /// An open network has none. Nor has a result that waits for release, since the steward is shown its size.
    pub budget: Option<Budget>,
    /// For the audit log.
    pub study: Option<String>,
    /// The only hospitals whose rows it reads. With `None`, it reads all.
    pub hospitals: Option<BTreeSet<u32>>,
}

/// The one query that a hospital may ask: the rows of each table that says whose they are.
pub fn totals_query(schema: &Schema) -> String {
    let count = |table: &Table| {
        let (label, name) = (table.name.replace('\'', "''"), table.name.replace('"', "\"\""));
        format!("SELECT '{label}' AS \"table\", COUNT(*) AS \"rows\" FROM \"{name}\"")
    };
    let signed = schema.tables.iter().filter(|table| table.column(HOSPITAL_COLUMN).is_some());
    signed.map(count).collect::<Vec<_>>().join(" UNION ALL ") + " ORDER BY 1"
}

/// Why an approval does not allow a query.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unapproved {
    /// It is forged, or its steward has left.
    #[error("no steward of this network has signed it")]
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

impl Basis {
    /// The study that the profile has chosen. Or else an approval in it that allows `sql`, if there is one: first one
    /// for this very query.
    pub fn of(profile: &Profile, sql: &str) -> Basis {
        if let Some(study) = &profile.study {
            return Basis::Study(study.clone());
        }
        let (Some(rules), Role::Researcher(researcher)) = (profile.network.policy.rules(), &profile.role)
        else {
            return Basis::SelfService;
        };
        let fitting = profile.approvals.iter().filter(|it| check(it, rules, researcher, Some(sql)).is_ok());
        let best = fitting.max_by_key(|approval| approval.terms.template.is_some());
        best.map_or(Basis::SelfService, |approval| Basis::Approval(Box::new(approval.clone())))
    }

    /// What `researcher` may do with `sql` on this basis, given the `opt_ins` that stand.
    pub fn permit(
        &self,
        policy: &Policy,
        opt_ins: &[OptIn],
        researcher: &str,
        sql: &str,
    ) -> Result<Permit, Failure> {
        let Some(rules) = policy.rules() else {
            return match self {
                Basis::Study(_) => Err(Failure::Refused("an open network has no studies".into())),
                Basis::OwnTotals(hospital) => Ok(own_totals(*hospital)),
                _ => Ok(Permit::default()),
            };
        };
        let approved =
            Disclosure { shows_zeros: rules.zeros != Zeros::Nobody, ..Disclosure::approved(rules.min_cell) };
        Ok(match self {
            Basis::SelfService => {
                let shows_zeros = rules.zeros == Zeros::Everybody;
                let disclosure = Disclosure { shows_zeros, ..Disclosure::self_service(rules.min_cell) };
                Permit { disclosure: Some(disclosure), budget: Some(rules.self_service), ..Permit::default() }
            }
            Basis::Approval(approval) => {
                let Terms { study, budget, .. } = &approval.terms;
                check(approval, rules, researcher, Some(sql))
                    .map_err(|why| Failure::Refused(format!("the approval {study} does not hold: {why}")))?;
                Permit {
                    disclosure: Some(approved),
                    budget: Some(*budget),
                    study: Some(study.clone()),
                    hospitals: None,
                }
            }
            Basis::Release => Permit {
                disclosure: Some(approved),
                budget: None,
                study: Some(FOR_RELEASE.to_owned()),
                hospitals: None,
            },
            Basis::Study(name) => {
                Permit { disclosure: Some(approved), ..in_study(name, rules, opt_ins, researcher)? }
            }
            Basis::OwnTotals(hospital) => own_totals(*hospital),
        })
    }
}

/// A hospital knows its own rows, so no cell is too small for it.
fn own_totals(hospital: u32) -> Permit {
    Permit { study: Some(OWN_TOTALS.to_owned()), hospitals: Some([hospital].into()), ..Permit::default() }
}

/// A steward may sign several terms under one name. Each hospital counts only as far as those that it has signed allow,
/// and the least of their budgets holds.
fn in_study(name: &str, rules: &Rules, opt_ins: &[OptIn], researcher: &str) -> Result<Permit, Failure> {
    let mut fitting: Vec<&OptIn> = opt_ins.iter().collect();
    let mut require = |holds: &dyn Fn(&Study) -> bool, otherwise: String| {
        fitting.retain(|opt_in| holds(&opt_in.study));
        if fitting.is_empty() { Err(Failure::Refused(otherwise)) } else { Ok(()) }
    };
    require(
        &|it| it.terms.name == name,
        format!("no hospital is in the study {name}; see `trefoil study list`"),
    )?;
    require(&|it| it.is_signed_under(rules), format!("the steward who signed the study {name} has left"))?;
    require(
        &|it| it.terms.researchers.iter().any(|it| it == researcher),
        format!("the study {name} does not name {researcher}"),
    )?;
    require(&|it| it.terms.until_s > now_s(), format!("the study {name} has expired"))?;
    let least = |a: Budget, b: Budget| Budget {
        query_bits: a.query_bits.min(b.query_bits),
        day_bits: a.day_bits.min(b.day_bits),
    };
    Ok(Permit {
        disclosure: None,
        budget: fitting.iter().map(|opt_in| opt_in.study.terms.budget).reduce(least),
        study: Some(name.to_owned()),
        hospitals: Some(fitting.iter().map(|opt_in| opt_in.hospital).collect()),
    })
}

fn now_s() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(u64::MAX, |elapsed| elapsed.as_secs())
}

/// Whether `approval` holds for `researcher` now, and for `sql` if that is given.
pub fn check(
    approval: &Approval,
    rules: &Rules,
    researcher: &str,
    sql: Option<&str>,
) -> Result<(), Unapproved> {
    let terms = &approval.terms;
    if !rules.has_signer_of(approval) {
        return Err(Unapproved::NotSigned);
    }
    if terms.researcher != researcher {
        return Err(Unapproved::OtherResearcher(terms.researcher.clone()));
    }
    if terms.until_s <= now_s() {
        return Err(Unapproved::Expired);
    }
    match (&terms.template, sql) {
        (Some(template), Some(sql)) if !is_instance(template, sql) => Err(Unapproved::OtherQuery),
        _ => Ok(()),
    }
}

fn is_instance(template: &str, sql: &str) -> bool {
    let [template, sql] = [template, sql].map(trefoil_plan::without_settings);
    template.zip(sql).is_some_and(|(template, sql)| template::matches(&template, &sql))
}
