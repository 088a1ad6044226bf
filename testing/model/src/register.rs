//! How many keepers a reader of the register of reinstatements must hear from.
//!
//! [`members`](crate::members) takes the register to be one sound variable. Here an entry has been written to
//! every keeper. Then disks are put back, keepers read from each other, and a shard moves to a new node.
//! The promises hold while no shard has old disks under most of its replicas. So the entry must then be
//! found by every read, and a read must be possible with any one zone down.

use crate::search::Model;

/// A set of keepers, one to a bit.
type Nodes = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quorum {
    MostOfAShard,
    MostKeepers,
    AnyTwo,
}

#[derive(Clone, Copy, Debug)]
pub struct Register {
    pub zones: [Nodes; 3],
    pub shards: [Nodes; 2],
    pub quorum: Quorum,
    pub newcomers_read_first: bool,
    /// The keepers that the write did without.
    pub unwritten: Nodes,
}

/// It joins the first zone, and takes the place of node 0 in the first shard.
const NEWCOMER: Nodes = 1 << 7;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    PutBack(Nodes),
    CatchUp(Nodes),
    Join,
    Move,
}

#[derive(Clone, Copy, Hash)]
pub struct State {
    keepers: Nodes,
    shards: [Nodes; 2],
    /// The keepers that lack the entry because their disks are old.
    old: Nodes,
    /// The keepers that lack it because they joined later.
    new: Nodes,
}

fn is_most(nodes: Nodes, of: Nodes) -> bool {
    2 * (nodes & of).count_ones() > of.count_ones()
}

impl Register {
    fn is_read(&self, it: &State, up: Nodes) -> bool {
        let silent = if self.newcomers_read_first { it.new } else { 0 };
        let answers = up & it.keepers & !silent;
        match self.quorum {
            Quorum::MostOfAShard => it.shards.iter().any(|shard| is_most(answers, *shard)),
            Quorum::MostKeepers => is_most(answers, it.keepers),
            Quorum::AnyTwo => answers.count_ones() >= 2,
        }
    }
}

pub const FORGOTTEN: &str = "a read misses the entry";
pub const STUCK: &str = "nobody can read with a zone down";

impl Model for Register {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State {
            keepers: self.zones.iter().sum(),
            shards: self.shards,
            old: 0,
            new: 0,
        }
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        let nodes = (0..Nodes::BITS).map(|bit| 1 << bit);
        let steps = (nodes.filter(|node| state.keepers & node != 0))
            .flat_map(|node| [Step::PutBack(node), Step::CatchUp(node)]);
        let growth = match state.keepers & NEWCOMER {
            0 => Step::Join,
            _ => Step::Move,
        };
        for step in steps.chain([growth]) {
            let mut it = *state;
            match step {
                Step::PutBack(node) => it.old |= node,
                Step::CatchUp(node) => (it.old, it.new) = (it.old & !node, it.new & !node),
                Step::Join => (it.keepers, it.new) = (it.keepers | NEWCOMER, NEWCOMER),
                Step::Move => it.shards[0] = it.shards[0] & !1 | NEWCOMER,
            }
            if !it.shards.iter().any(|shard| is_most(it.old, *shard)) {
                next(step, it);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let [a, b, c] = self.zones;
        // A newcomer reads as soon as the oracles answer, so it holds nobody up for long.
        let caught_up = State { new: 0, ..*it };
        let is_stuck = |zone: Nodes| !self.is_read(&caught_up, !zone);
        if self.is_read(it, it.old | it.new | self.unwritten) {
            return Some(FORGOTTEN);
        }
        [a | NEWCOMER, b, c]
            .into_iter()
            .any(is_stuck)
            .then_some(STUCK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::shortest;

    const FOUR_NODES: Register = Register {
        zones: [0b0011, 0b0100, 0b1000],
        shards: [0b1101, 0b1110],
        quorum: Quorum::MostOfAShard,
        newcomers_read_first: true,
        unwritten: 0,
    };

    #[test]
    fn most_of_one_shard_know_the_entry_and_outlive_a_zone() {
        for (zones, shards) in [
            ([0b001, 0b010, 0b100], [0b111; 2]),
            (FOUR_NODES.zones, FOUR_NODES.shards),
            ([0b00111, 0b01000, 0b10000], [0b11001, 0b11010]),
            ([0b000011, 0b001100, 0b110000], [0b010101, 0b101010]),
            ([0b0001111, 0b0110000, 0b1000000], [0b1110011, 0b1111100]),
        ] {
            let model = Register {
                zones,
                shards,
                ..FOUR_NODES
            };
            assert_eq!(shortest(&model).violation, None, "{model:?}");
        }
    }

    #[test]
    fn a_write_cannot_do_without_even_one_keeper() {
        let model = Register {
            unwritten: 0b1000,
            ..FOUR_NODES
        };
        assert_eq!(shortest(&model).violation, Some(FORGOTTEN));
    }

    #[test]
    fn no_simpler_rule_will_do() {
        for (quorum, newcomers_read_first, violation) in [
            (Quorum::MostKeepers, true, STUCK),
            (Quorum::AnyTwo, true, FORGOTTEN),
            (Quorum::MostOfAShard, false, FORGOTTEN),
        ] {
            let model = Register {
                quorum,
                newcomers_read_first,
                ..FOUR_NODES
            };
            assert_eq!(shortest(&model).violation, Some(violation), "{model:?}");
        }
    }
}
