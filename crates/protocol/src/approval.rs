//! On whose authority a query is asked.

use serde::{Deserialize, Serialize};
use trefoil_wire::Approval;

/// What a researcher relies on in asking a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Basis {
    /// The allow-list.
    SelfService,
    /// A study, a query or a template that a steward has signed.
    Approval(Box<Approval>),
    /// Nothing yet. The result stays in shares until a steward releases it.
    Release,
}
