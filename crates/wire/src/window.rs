//! The hours of each day in which a network's hospitals upload.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const DAY_S: u64 = 24 * 3600;

/// Written as `22:00-02:00`, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct UploadWindow {
    /// Its beginning and its end, in minutes after midnight.
    minutes: [u16; 2],
}

impl UploadWindow {
    /// Whether it is open at this many seconds after 1970.
    pub fn is_open(self, now_s: u64) -> bool {
        let [since_opening_s, since_closing_s] =
            self.minutes.map(|at| (now_s + DAY_S - 60 * u64::from(at)) % DAY_S);
        since_opening_s < since_closing_s
    }
}

impl FromStr for UploadWindow {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let minute = |time: &str| {
            let (hours, minutes) = time.split_once(':').filter(|(_, minutes)| minutes.len() == 2)?;
            let (hours, minutes): (u16, u16) = (hours.parse().ok()?, minutes.parse().ok()?);
            (hours < 24 && minutes < 60).then(|| 60 * hours + minutes)
        };
        let ends = text.split_once('-').and_then(|(begin, end)| minute(begin).zip(minute(end)));
        let window = ends.filter(|(begin, end)| begin != end).map(|ends| Self { minutes: ends.into() });
        window.ok_or("a window is two different times of day in UTC, such as 22:00-02:00")
    }
}

impl fmt::Display for UploadWindow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.minutes.map(|at| format!("{:02}:{:02}", at / 60, at % 60)).join("-"))
    }
}

impl TryFrom<String> for UploadWindow {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<UploadWindow> for String {
    fn from(window: UploadWindow) -> String {
        window.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_may_span_midnight_and_is_closed_at_its_end() {
        let window: UploadWindow = "22:00-2:30".parse().unwrap();
        assert_eq!(window.to_string(), "22:00-02:30");
        let is_open = [1319, 1320, 1440, 1589, 1590].map(|minute| window.is_open(60 * minute));
        assert_eq!(is_open, [false, true, true, true, false]);
        for wrong in ["22-02", "24:00-02:00", "01:00-01:00", "1:5-2:00", "9999:00-1:00"] {
            assert!(wrong.parse::<UploadWindow>().is_err(), "{wrong}");
        }
    }
}
