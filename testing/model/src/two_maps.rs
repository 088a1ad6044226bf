//! One data node goes by the map, while the oracles are put back from a copy of their disks.
//!
//! The node has the only copies of the upper shard and of its children. The lower shard is elsewhere, and
//! goes back with the oracles. Their map then grows again, with the same versions and the same ids.
//! The node may be sent its next change or the whole of it at any time, and erases what it then does not hold.

use crate::search::Model;

const MAX_VERSION: usize = 5;
const CHILDREN: usize = 3;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    TakeAnyLaterMap,
    ApplyStepsToAnyMap,
    SplitWhileAShardIsAway,
    MergeOnlyTheLineage,
}

pub struct TwoMaps(pub Option<Fault>);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Shard {
    Lower,
    Upper,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Change {
    Admit,
    Split(Shard),
    /// The child of this id has arrived on other nodes.
    Move(usize),
    /// A recovery skips every id that is left.
    Leap,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Log(Change),
    Copy,
    PutBack,
    SendAStep,
    SendTheWhole,
    Merge,
}

/// What a map says of one id.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Child {
    #[default]
    Unused,
    Abandoned,
    Elsewhere,
    Held,
}

type Lineage = [Option<Change>; MAX_VERSION];

#[derive(Clone, Copy, Default, Hash)]
struct Map {
    lineage: Lineage,
    merged: Option<Lineage>,
    children: [Child; CHILDREN],
}

impl Map {
    fn version(&self) -> usize {
        self.lineage.iter().flatten().count()
    }

    fn includes(&self, other: &Self) -> bool {
        self.lineage.starts_with(&other.lineage[..other.version()])
            || self.merged == Some(other.lineage)
    }

    fn apply(&mut self, change: Change) -> Option<()> {
        let version = self.version();
        *self.lineage.get_mut(version)? = Some(change);
        let mut unused = self.children.iter_mut().filter(|it| **it == Child::Unused);
        match change {
            Change::Admit => {}
            Change::Split(Shard::Lower) => *unused.next()? = Child::Elsewhere,
            Change::Split(Shard::Upper) => *unused.next()? = Child::Held,
            Change::Move(id) => self.children[id] = Child::Elsewhere,
            Change::Leap => unused.for_each(|it| *it = Child::Abandoned),
        }
        Some(())
    }

    fn held(&self) -> [bool; CHILDREN] {
        self.children.map(|it| it == Child::Held)
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    oracles: Map,
    copy: Option<Map>,
    node: Map,
    /// The children to which the node's shard has handed rows.
    has_rows: [bool; CHILDREN],
}

pub const ERASED: &str = "a node erases the only copy of a child";
pub const TWINS: &str = "two groups that are both needed have one id";

impl TwoMaps {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        let require = |is_so: bool| is_so.then_some(());
        let is_included = it.oracles.includes(&it.node);
        match step {
            Step::Log(change) => {
                require(match change {
                    Change::Split(_) => {
                        it.oracles.held() == it.has_rows
                            || self.drops(Fault::SplitWhileAShardIsAway)
                    }
                    Change::Move(id) => it.oracles.children[id] == Child::Elsewhere,
                    Change::Admit | Change::Leap => true,
                })?;
                it.oracles.apply(change)?;
            }
            Step::Copy => require(it.copy.replace(it.oracles).is_none())?,
            Step::PutBack => it.oracles = it.copy.filter(|_| it.oracles.merged.is_none())?,
            Step::SendAStep => {
                require(it.oracles.merged == it.node.merged)?;
                require(is_included || self.drops(Fault::ApplyStepsToAnyMap))?;
                it.node
                    .apply((*it.oracles.lineage.get(it.node.version())?)?)?;
            }
            Step::SendTheWhole => {
                let is_later = it.oracles.version() > it.node.version();
                require(is_included || is_later && self.drops(Fault::TakeAnyLaterMap))?;
                it.node = it.oracles;
            }
            Step::Merge => {
                require(!is_included && it.oracles.merged.replace(it.node.lineage).is_none())?;
                for id in (0..CHILDREN).filter(|id| it.has_rows[*id]) {
                    if !self.drops(Fault::MergeOnlyTheLineage) {
                        it.oracles.children[id] = Child::Held;
                    }
                }
                it.oracles.apply(Change::Leap)?;
            }
        }
        it.has_rows = std::array::from_fn(|id| it.has_rows[id] || it.node.held()[id]);
        Some(it)
    }
}

impl Model for TwoMaps {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        use Change::*;
        use Step::*;
        let changes = [Admit, Leap, Split(Shard::Lower), Split(Shard::Upper)];
        let changes = (0..CHILDREN).map(Move).chain(changes).map(Log);
        for step in changes.chain([Copy, PutBack, SendAStep, SendTheWhole, Merge]) {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let mut needed = (0..CHILDREN).filter(|id| it.has_rows[*id]);
        if needed.clone().any(|id| !it.node.held()[id]) {
            return Some(ERASED);
        }
        (needed.any(|id| it.oracles.children[id] == Child::Elsewhere)).then_some(TWINS)
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn a_child_of_a_lost_history_outlives_the_other_map_with_all_of_its_rules_and_only_so() {
        let report = shortest(&TwoMaps(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            TakeAnyLaterMap,
            ApplyStepsToAnyMap,
            SplitWhileAShardIsAway,
            MergeOnlyTheLineage,
        ] {
            assert!(
                shortest(&TwoMaps(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
