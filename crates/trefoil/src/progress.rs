//! A line on standard error that shows how far a command is. Hidden unless that is a terminal.

use std::io::Write;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub struct Line(ProgressBar);

impl Line {
    pub fn new(message: &str) -> Line {
        let line = Line(ProgressBar::no_length().with_finish(ProgressFinish::AndClear));
        line.waiting(message);
        if !line.0.is_hidden() {
            line.0.enable_steady_tick(Duration::from_millis(100));
        }
        line
    }

    /// Work whose end is not known.
    pub fn waiting(&self, message: &str) {
        self.show(message, "{spinner} {msg} ({elapsed})");
    }

    /// The same, and a log gets the message once.
    pub fn waiting_long(&self, message: &str) {
        if self.0.is_hidden() && self.0.message() != message {
            _ = writeln!(std::io::stderr(), "{message}");
        }
        self.waiting(message);
    }

    /// Writes a line that stays, to a terminal or a log.
    pub fn say(&self, message: &str) {
        self.0.suspend(|| _ = writeln!(std::io::stderr(), "{message}"));
    }

    /// Work of which `done` parts of `total` are done.
    pub fn advancing(&self, message: &str, done: u64, total: u64) {
        self.0.set_length(total);
        self.0.set_position(done);
        self.show(message, "{spinner} {msg} {bar:30} {percent}% ({eta} left)");
    }

    fn show(&self, message: &str, template: &str) {
        self.0.set_style(ProgressStyle::with_template(template).expect("the templates are well formed"));
        self.0.set_message(message.to_owned());
    }
}
