//! How a command ends badly: a message for people, and an exit code for scripts.

use std::fmt::Display;
use std::io::Write;
use std::ops::Range;

use miette::{LabeledSpan, MietteDiagnostic, Report, miette};
use trefoil_client::upload::Failure as Remote;

/// The exit codes other than 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// Bad input, or refused by policy.
    BadInput = 2,
    /// Nothing was lost, and the same call may be tried again.
    Unavailable = 3,
    /// Tampering was detected.
    Tampered = 4,
    /// An opt-out list is in force, but has matched nobody, or misses a table.
    Unmatched = 5,
    /// Ended by Ctrl-C.
    Interrupted = 130,
}

/// A command's failure.
#[derive(Debug)]
pub struct Failure {
    exit: Exit,
    report: Report,
}

impl Failure {
    pub fn new(exit: Exit, message: impl Display) -> Failure {
        Failure { exit, report: miette!("{message}") }
    }

    pub fn bad_input(message: impl Display) -> Failure {
        Failure::new(Exit::BadInput, message)
    }

    /// Bad input at the bytes `place` of `text`, which are shown and underlined.
    pub fn in_text(
        message: String,
        help: Option<String>,
        text: &str,
        place: Option<Range<usize>>,
    ) -> Failure {
        let diagnostic = MietteDiagnostic { help, ..MietteDiagnostic::new(message) }
            .with_labels(place.map(|place| LabeledSpan::at(place, "here")));
        Failure { exit: Exit::BadInput, report: Report::new(diagnostic).with_source_code(text.to_owned()) }
    }

    /// Writes the message to standard error, which may be on a full disk. Returns the exit code.
    pub fn report(self) -> i32 {
        _ = writeln!(std::io::stderr(), "{:?}", self.report);
        self.exit as i32
    }
}

impl From<Remote> for Failure {
    fn from(failure: Remote) -> Failure {
        let exit = match failure {
            Remote::Refused(_) => Exit::BadInput,
            Remote::Unavailable(_) => Exit::Unavailable,
            Remote::Tampered(_) => Exit::Tampered,
        };
        Failure::new(exit, failure)
    }
}

impl From<trefoil_wire::WireError> for Failure {
    fn from(error: trefoil_wire::WireError) -> Failure {
        Remote::from(error).into()
    }
}

/// Gives any error an exit code, and says what it was about.
pub trait Blame<T> {
    /// The user can repair it.
    fn or_bad_input(self, about: impl Display) -> Result<T, Failure>;
    /// It may pass.
    fn or_unavailable(self, about: impl Display) -> Result<T, Failure>;
}

impl<T, E: Display> Blame<T> for Result<T, E> {
    fn or_bad_input(self, about: impl Display) -> Result<T, Failure> {
        self.map_err(|error| Failure::bad_input(format!("{about}: {error}")))
    }

    fn or_unavailable(self, about: impl Display) -> Result<T, Failure> {
        self.map_err(|error| Failure::new(Exit::Unavailable, format!("{about}: {error}")))
    }
}
