//! The regions among which a local cluster's nodes are dealt, and how far apart they pretend to be.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Error;

/// About the longest round trip on Earth. The cluster's timeouts are not made for more.
const MAX_ROUND_TRIP_MS: u16 = 300;

/// The default is a cluster with no regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions {
    /// In the order of preference with which the cluster is founded.
    names: Vec<String>,
    /// For each pair: the first and second regions, the first and third, and so on, then the second and third.
    /// It is empty if the links are not delayed.
    round_trips_ms: Vec<u16>,
}

impl Regions {
    pub fn new(names: Vec<String>, round_trips_ms: Vec<u16>) -> Result<Self, Error> {
        node::check_region_names(&names)?;
        let pairs = names.len() * names.len().saturating_sub(1) / 2;
        if (1..node::MIN_REGIONS).contains(&names.len()) {
            return Err(node::RegionsError::TooFew.into());
        } else if ![0, pairs].contains(&round_trips_ms.len()) {
            return Err(Error::BadShape(
                "--round-trips needs one number for each pair of regions\n\
                 hint: for east,central,west, 10,60,70 is east to central, east to west, and central to west",
            ));
        } else if round_trips_ms.iter().any(|it| *it > MAX_ROUND_TRIP_MS) {
            return Err(Error::BadShape(
                "a round trip may be at most 300 ms\nhint: try --round-trips 10,60,60",
            ));
        }
        Ok(Self {
            names,
            round_trips_ms,
        })
    }

    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn round_trips_ms(&self) -> &[u16] {
        &self.round_trips_ms
    }

    /// A region that was added after the cluster was planned is as far from the others as any is.
    pub fn round_trip(&self, one: &str, other: &str) -> Duration {
        let names = &self.names;
        let pairs = (0..names.len())
            .flat_map(|first| names[first + 1..].iter().map(move |it| [&names[first], it]));
        let mut planned = pairs.zip(&self.round_trips_ms);
        let ms = match planned.find(|(pair, _)| *pair == [one, other] || *pair == [other, one]) {
            _ if one == other => None,
            Some((_, ms)) => Some(ms),
            None => self.round_trips_ms.iter().max(),
        };
        Duration::from_millis(ms.map_or(0, |it| u64::from(*it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn regions(names: &str, round_trips_ms: &[u16]) -> Result<Regions, Error> {
        let names = names.split(',').map(String::from).collect();
        Regions::new(names, round_trips_ms.to_vec())
    }

    #[test]
    fn each_pair_of_regions_has_its_own_round_trip_in_both_directions() {
        let regions = regions("a,b,c", &[10, 70, 60]).unwrap();
        let pairs = ["aa", "ab", "ba", "ac", "cb", "bd", "dd"];
        let found = pairs.map(|it| regions.round_trip(&it[..1], &it[1..]).as_millis());
        assert_eq!(found, [0, 10, 10, 70, 60, 70, 0]);
    }

    #[test]
    fn regions_that_could_not_be_founded_or_delayed_are_refused() {
        assert!(regions("a,b", &[]).is_err());
        assert!(regions("a,b,a", &[]).is_err());
        assert!(regions("a,b,c/d", &[]).is_err());
        assert!(regions("a,b,c", &[10, 60]).is_err());
        assert!(regions("a,b,c", &[10, 60, 6000]).is_err());
    }
}
