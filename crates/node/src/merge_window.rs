//! The time of day at which a network merges its uploads.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const DAY_S: u64 = 24 * 3600;
/// How long a window lasts whose end is not given.
const USUAL_LENGTH_S: u64 = 3600;

/// A part of each day in UTC, written `02:30-06:00`, or `02:30` for an hour from then. Uploads that come outside it
/// are checked at once, and merged together when it opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct MergeWindow {
    opens_s: u64,
    closes_s: u64,
}

/// Why a text is no [`MergeWindow`].
#[derive(Debug, thiserror::Error)]
#[error("expected a time in UTC such as 02:30, or two different ones such as 02:30-06:00")]
pub struct BadWindow;

impl MergeWindow {
    /// When it next opens, or `None` if it is open now. Both times are in seconds since 1970.
    pub fn next_opening_s(self, now_s: u64) -> Option<u64> {
        let after_opening = |time_s: u64| (time_s + DAY_S - self.opens_s) % DAY_S;
        (after_opening(now_s) >= after_opening(self.closes_s)).then(|| now_s + DAY_S - after_opening(now_s))
    }
}

fn second_of_day(text: &str) -> Option<u64> {
    let (hours, minutes) = text.split_once(':')?;
    let (hours, minutes): (u64, u64) = (hours.parse().ok()?, minutes.parse().ok()?);
    (hours < 24 && minutes < 60).then(|| 3600 * hours + 60 * minutes)
}

impl FromStr for MergeWindow {
    type Err = BadWindow;

    fn from_str(text: &str) -> Result<Self, BadWindow> {
        let times: Vec<u64> = text.split('-').map(second_of_day).collect::<Option<_>>().ok_or(BadWindow)?;
        match times[..] {
            [opens_s] => Ok(Self { opens_s, closes_s: (opens_s + USUAL_LENGTH_S) % DAY_S }),
            [opens_s, closes_s] if opens_s != closes_s => Ok(Self { opens_s, closes_s }),
            _ => Err(BadWindow),
        }
    }
}

impl fmt::Display for MergeWindow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [opens, closes] = [self.opens_s, self.closes_s]
            .map(|second| format!("{:02}:{:02}", second / 3600, second / 60 % 60));
        write!(f, "{opens}-{closes}")
    }
}

impl TryFrom<String> for MergeWindow {
    type Error = BadWindow;

    fn try_from(text: String) -> Result<Self, BadWindow> {
        text.parse()
    }
}

impl From<MergeWindow> for String {
    fn from(window: MergeWindow) -> String {
        window.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_may_span_midnight() {
        let window: MergeWindow = "23:30".parse().unwrap();
        assert_eq!(window.to_string(), "23:30-00:30");
        let at = |day: u64, minutes: u64| day * DAY_S + 60 * minutes;
        assert_eq!(window.next_opening_s(at(5, 29)), None);
        assert_eq!(window.next_opening_s(at(5, 30)), Some(at(5, 1410)));
        assert_eq!(window.next_opening_s(at(5, 1410)), None);
        assert!(
            ["24:00", "2", "02:30-02:30", "1:00-2:00-3:00"]
                .iter()
                .all(|it| it.parse::<MergeWindow>().is_err())
        );
    }
}
