//! The name by which a researcher comes back to a query.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::query::Request;

const TICKET_DIGITS: usize = 12;

/// Names a detached query among those of its researcher. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(u64);

impl Request {
    /// The beginning of the nonce.
    pub fn ticket(&self) -> Ticket {
        Ticket(self.nonce.0[..TICKET_DIGITS / 2].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte)))
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0TICKET_DIGITS$x}", self.0)
    }
}

impl FromStr for Ticket {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == TICKET_DIGITS);
        number.map(Self).ok_or_else(|| format!("a ticket is {TICKET_DIGITS} hexadecimal digits"))
    }
}
