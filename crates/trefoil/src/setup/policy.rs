//! The disclosure policy, as `trefoil network draft` is told it.

use std::path::PathBuf;

use trefoil_wire::{Budget, Policy, Role, Rules, Steward, Zeros};

use super::Application;
use crate::failure::Failure;
use crate::files;

const FIRST_MIN_CELL: u32 = 11;

/// No option has a default of its own, which would undo what the file in force says.
#[derive(clap::Args, Default, PartialEq)]
pub struct PolicyOptions {
    /// The fewest patients behind a cell of a result. With 0, there is no disclosure policy at all [at first: 11]
    #[arg(long, value_name = "N")]
    min_cell: Option<u32>,
    /// Who is shown a cell with nobody behind it [at first: approved]
    #[arg(long, value_name = "WHO")]
    zeros: Option<ShownTo>,
    /// The most output bits of one self-service query [at first: 32768]
    #[arg(long, value_name = "N")]
    query_bits: Option<u64>,
    /// The most output bits of one self-service researcher in any 24 hours [at first: 65536]
    #[arg(long, value_name = "N")]
    day_bits: Option<u64>,
    /// A steward's application, from `trefoil enrol apply --steward`. It replaces any key of that name. May be repeated
    #[arg(long, value_name = "FILE")]
    steward: Vec<PathBuf>,
    /// A steward of the file in force who is to approve no more. May be repeated
    #[arg(long, value_name = "NAME", requires = "replaces")]
    remove_steward: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum ShownTo {
    Nobody,
    Approved,
    Everybody,
}

impl PolicyOptions {
    /// The policy in force, or else the default one, with what these options name changed.
    pub fn applied_to(&self, in_force: Option<&Policy>) -> Result<Policy, Failure> {
        let before = match (self.min_cell, in_force) {
            (Some(0), _) => Policy::Open,
            (Some(_), Some(Policy::Open)) | (_, None) => Policy::guarded(FIRST_MIN_CELL),
            (_, Some(policy)) => policy.clone(),
        };
        let Policy::Guarded(Rules { min_cell, zeros, self_service, stewards }) = before else {
            if *self != (Self { min_cell: self.min_cell, ..Self::default() }) {
                return Err(Failure::bad_input(
                    "a network with no disclosure policy has no zeros, budgets or stewards to set; \
                     give --min-cell a number above 0",
                ));
            }
            return Ok(Policy::Open);
        };
        Ok(Policy::Guarded(Rules {
            min_cell: self.min_cell.unwrap_or(min_cell),
            zeros: match self.zeros {
                None => zeros,
                Some(ShownTo::Nobody) => Zeros::Nobody,
                Some(ShownTo::Approved) => Zeros::Approved,
                Some(ShownTo::Everybody) => Zeros::Everybody,
            },
            self_service: Budget {
                query_bits: self.query_bits.unwrap_or(self_service.query_bits),
                day_bits: self.day_bits.unwrap_or(self_service.day_bits),
            },
            stewards: self.stewards_after(stewards)?,
        }))
    }

    fn stewards_after(&self, mut stewards: Vec<Steward>) -> Result<Vec<Steward>, Failure> {
        if let Some(name) =
            self.remove_steward.iter().find(|name| stewards.iter().all(|it| it.name != **name))
        {
            return Err(Failure::bad_input(format!("the file in force lists no steward called {name}")));
        }
        let read = |path: &PathBuf| match files::read_toml(path)? {
            Application { key, role: Role::Steward(name), .. } => Ok(Steward { name, key }),
            _ => Err(Failure::bad_input(format!("{} is not a steward's application", path.display()))),
        };
        let added = self.steward.iter().map(read).collect::<Result<Vec<_>, _>>()?;
        // A steward's earlier key may have been stolen, so it does not stay beside the new one.
        stewards.retain(|old| {
            !self.remove_steward.contains(&old.name) && added.iter().all(|new| new.name != old.name)
        });
        stewards.extend(added);
        Ok(stewards)
    }
}
