//! The disclosure policy, as `trefoil network draft` is told it.

use std::path::PathBuf;

use trefoil_wire::{Budget, Policy, Role, Rules, Steward, Zeros};

use super::Application;
use crate::failure::Failure;
use crate::files;

#[derive(clap::Args)]
pub struct PolicyOptions {
    /// The fewest patients behind a cell of a result. With 0, there is no disclosure policy at all
    #[arg(long, value_name = "N", default_value_t = 11)]
    min_cell: u32,
    /// Who is shown a cell with nobody behind it
    #[arg(long, value_name = "WHO", default_value = "approved")]
    zeros: ShownTo,
    /// The most output bits of one self-service query
    #[arg(long, value_name = "N", default_value_t = Budget::default().query_bits)]
    query_bits: u64,
    /// The most output bits of one self-service researcher in any 24 hours
    #[arg(long, value_name = "N", default_value_t = Budget::default().day_bits)]
    day_bits: u64,
    /// A steward's application, from `trefoil enrol apply --steward`. May be repeated
    #[arg(long, value_name = "FILE")]
    steward: Vec<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ShownTo {
    Nobody,
    Approved,
    Everybody,
}

impl PolicyOptions {
    pub fn read(&self) -> Result<Policy, Failure> {
        if self.min_cell == 0 {
            return Ok(Policy::Open);
        }
        let steward = |path: &PathBuf| match files::read_toml(path)? {
            Application { key, role: Role::Steward(name), .. } => Ok(Steward { name, key }),
            _ => Err(Failure::bad_input(format!("{} is not a steward's application", path.display()))),
        };
        Ok(Policy::Guarded(Rules {
            min_cell: self.min_cell,
            zeros: match self.zeros {
                ShownTo::Nobody => Zeros::Nobody,
                ShownTo::Approved => Zeros::Approved,
                ShownTo::Everybody => Zeros::Everybody,
            },
            self_service: Budget { query_bits: self.query_bits, day_bits: self.day_bits },
            stewards: self.steward.iter().map(steward).collect::<Result<_, _>>()?,
        }))
    }
}
