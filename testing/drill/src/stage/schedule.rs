//! Which faults a drill causes, in what order.

use std::str::FromStr;

use clap::ValueEnum;

use crate::record::{Harm, Victim};

const SHORT: &str = "kill:coordinator,freeze:primary,cut:data,wipe:data,standoff:data";
const RECOVERY: &str = "kill:coordinator,freeze:coordinator,kill:data,freeze:data,cut:data,\
                        kill:primary,freeze:primary,cut:primary";
const PARTITIONS: &str = "cut:coordinator,mute:data,deafen:data,mute:primary,deafen:primary,\
                          split:primary,split:data";
const GREY: &str = "cut-link:coordinator,cut-link:data,cut-link:primary,cut-link:standby,\
                    cut-oracles:data,slow:data,starve:data,slow:primary";
const DISKS: &str = "kill:all,wipe:data,wipe:primary,rollback:data,rollback:primary,standoff:data,\
                     standoff:primary,flip-log:data,flip-store:data,flip-log:primary,\
                     fill:data,fill:primary";
const CHANGES: &str = "restart:all,restart:coordinator,grow:data,kill-splitting:data,drain:data,\
                       kill-moving:data,lose:data,replace:primary";
const LOSSES: &str = "zone:all,blackout:all,last-copy:data,last-copy:primary";
/// The tour leaves these out, since a drill that has any of them uses relays throughout.
const RELAYS: &str = "kill:relay,freeze:relay,cut:relay,cut-link:relay";
/// These stand alone, on a cluster that is stretched over three regions.
const REGIONS: &str = "kill:region,freeze:region,cut:region";
const NAMED: [(&str, &str); 10] = [
    ("short", SHORT),
    ("recovery", RECOVERY),
    ("partitions", PARTITIONS),
    ("grey", GREY),
    ("disks", DISKS),
    ("changes", CHANGES),
    ("losses", LOSSES),
    ("relays", RELAYS),
    ("regions", REGIONS),
    (
        "tour",
        "recovery,partitions,grey,disks,changes,losses,overload",
    ),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Schedule(Vec<Item>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Item {
    Fault(Harm, Victim),
    Random,
}

impl Item {
    fn strikes_a_region(&self) -> bool {
        matches!(self, Self::Fault(_, Victim::Region))
    }
}

impl Schedule {
    pub fn needs_relays(&self) -> bool {
        (self.0.iter()).any(|it| matches!(it, Item::Fault(_, Victim::Relay)))
    }

    pub fn needs_regions(&self) -> bool {
        self.0.iter().any(Item::strikes_a_region)
    }

    pub fn draw(&self, rounds: usize, random: &mut fastrand::Rng) -> Vec<(Harm, Victim)> {
        let harms = Harm::value_variants().iter().copied();
        let with_victims = |harm| Victim::value_variants().iter().map(move |&it| (harm, it));
        let possible = harms.flat_map(with_victims).filter(is_possible);
        let possible: Vec<_> = possible
            .filter(|it| !matches!(it.1, Victim::Relay | Victim::Region))
            .collect();
        let items = self.0.iter().cycle().take(self.0.len() * rounds);
        let faults = items.map(|item| match *item {
            Item::Fault(harm, victim) => (harm, victim),
            Item::Random => possible[random.usize(..possible.len())],
        });
        faults.collect()
    }
}

impl FromStr for Schedule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut items = Vec::new();
        for word in text.split(',') {
            match (word, NAMED.iter().find(|(name, _)| *name == word)) {
                (_, Some((_, faults))) => items.extend(Self::from_str(faults)?.0),
                ("random", _) => items.push(Item::Random),
                ("overload", _) => items.push(Item::Fault(Harm::Overload, Victim::All)),
                _ => {
                    items.push(parse_fault(word).ok_or(format!("{word} is no fault or schedule"))?)
                }
            }
        }
        let schedule = Self(items);
        if schedule.needs_regions() && !schedule.0.iter().all(Item::strikes_a_region) {
            return Err("a drill that loses a region can have no other faults".into());
        }
        Ok(schedule)
    }
}

fn parse_fault(word: &str) -> Option<Item> {
    let (harm, victim) = word.split_once(':')?;
    let harm = Harm::from_str(harm, false).ok()?;
    let victim = Victim::from_str(victim, false).ok()?;
    is_possible(&(harm, victim)).then_some(Item::Fault(harm, victim))
}

fn is_possible(&(harm, victim): &(Harm, Victim)) -> bool {
    match (harm, victim) {
        (_, Victim::Relay) => matches!(harm, Harm::Kill | Harm::Freeze | Harm::Cut | Harm::CutLink),
        (_, Victim::Region) => matches!(
            harm,
            Harm::Kill | Harm::Freeze | Harm::Cut | Harm::Mute | Harm::Deafen
        ),
        (Harm::Kill | Harm::Overload, Victim::All) | (Harm::Restart, _) => true,
        (Harm::Grow | Harm::Drain | Harm::Lose | Harm::KillSplitting | Harm::KillMoving, _) => {
            victim == Victim::Data
        }
        (Harm::CutOracles, _) => victim == Victim::Data,
        (Harm::Slow | Harm::Starve, _) => matches!(victim, Victim::Data | Victim::Primary),
        (Harm::Blackout | Harm::Zone, _) => victim == Victim::All,
        (Harm::LastCopy, _) => matches!(victim, Victim::Data | Victim::Primary),
        (Harm::Replace, _) => matches!(victim, Victim::Primary | Victim::Standby),
        (_, Victim::All) | (Harm::Overload, _) | (Harm::Standoff, Victim::Standby) => false,
        (_, Victim::Coordinator) => harm != Harm::Split && !harm.is_to_disk(),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(text: &str, rounds: usize, seed: u64) -> Vec<(Harm, Victim)> {
        let schedule: Schedule = text.parse().unwrap();
        schedule.draw(rounds, &mut fastrand::Rng::with_seed(seed))
    }

    #[test]
    fn the_tour_does_every_kind_of_harm() {
        let tour = draw("tour", 1, 0);
        let is_done = |harm: &Harm| tour.iter().any(|(it, _)| it == harm);
        assert!(Harm::value_variants().iter().all(is_done));
    }

    #[test]
    fn a_seed_always_draws_the_same_faults() {
        assert_eq!(draw("random", 20, 7), draw("random", 20, 7));
        assert_ne!(draw("random", 20, 7), draw("random", 20, 8));
    }

    #[test]
    fn a_fault_beyond_the_promises_is_refused() {
        assert!("wipe:all".parse::<Schedule>().is_err());
        assert!("regions,blackout:all".parse::<Schedule>().is_err());
    }
}
