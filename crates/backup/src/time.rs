//! The time of a cut, as an operator reads and writes it.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, SecondsFormat};

/// Milliseconds since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl FromStr for Time {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Time, Self::Err> {
        let time =
            DateTime::parse_from_rfc3339(text).ok().and_then(|it| it.timestamp_millis().try_into().ok());
        time.map(Time).ok_or("give a date since 1970, a time and a zone, as in 2027-01-31T14:02:00Z or 2027-01-31T15:02:00+01:00")
    }
}

impl fmt::Display for Time {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.try_into().ok().and_then(DateTime::from_timestamp_millis) {
            Some(time) => to.write_str(&time.to_rfc3339_opts(SecondsFormat::Millis, true)),
            None => write!(to, "{} ms after 1970", self.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_date_and_its_zone_and_is_read_back_as_it_is_printed() {
        let time: Time = "2027-01-31T15:02:00.250+01:00".parse().unwrap();
        assert_eq!((&*time.to_string(), time.to_string().parse()), ("2027-01-31T14:02:00.250Z", Ok(time)));
        for text in ["14:02", "2027-01-31T14:02:00", "1969-12-31T23:59:59Z", "2027-02-30T00:00:00Z", ""] {
            assert!(text.parse::<Time>().is_err(), "{text}");
        }
    }
}
