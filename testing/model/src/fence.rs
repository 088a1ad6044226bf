//! A client's request goes to a shard by way of a relay, while a recovery takes each through its generations.
//!
//! Generation 0 is before the recovery, 1 is its fence, and 2 follows it. The request may wait for any time
//! in each sender's queue, and on each wire. Once a shard is fenced, it must serve no request from before.

use crate::search::Model;

const FENCED: u8 = 1;
const COORDINATOR: usize = 0;
const SHARD: usize = 2;

/// Each drops one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    SealAFrameAsItLeaves,
    RelayAnyGeneration,
    CoordinatorEntersTheFence,
}

pub struct Fence(pub Option<Fault>);

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Enter(usize),
    Begin,
    Send,
    Receive,
}

#[derive(Clone, Copy, Hash)]
struct Request {
    began_in: u8,
    /// The last node to have taken it.
    holder: usize,
    queued_in: u8,
    /// The generation of its frame, once that has left the holder.
    seal: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    /// Of the coordinator, the relay and the shard.
    generations: [u8; 3],
    request: Option<Request>,
}

impl Fence {
    fn drops(&self, rule: Fault) -> bool {
        self.0 == Some(rule)
    }

    /// `None` if the step cannot be taken.
    fn after(&self, mut it: State, step: Step) -> Option<State> {
        match step {
            Step::Enter(COORDINATOR) if !self.drops(Fault::CoordinatorEntersTheFence) => {
                it.generations[COORDINATOR] = FENCED + 1;
            }
            Step::Enter(node) => it.generations[node] = it.generations[node].min(FENCED) + 1,
            Step::Begin => {
                let now = it.generations[COORDINATOR];
                it.request = Some(Request {
                    began_in: now,
                    holder: COORDINATOR,
                    queued_in: now,
                    seal: None,
                });
            }
            Step::Send => {
                let request = it
                    .request
                    .as_mut()
                    .filter(|it| it.holder < SHARD && it.seal.is_none())?;
                request.seal = Some(match self.drops(Fault::SealAFrameAsItLeaves) {
                    true => it.generations[request.holder],
                    false => request.queued_in,
                });
            }
            Step::Receive => {
                let request = it.request.as_mut()?;
                let seal = request.seal.take()?;
                request.holder += 1;
                request.queued_in = it.generations[request.holder];
                let is_unchecked = request.holder < SHARD && self.drops(Fault::RelayAnyGeneration);
                (seal == request.queued_in || is_unchecked).then_some(())?;
            }
        }
        Some(it)
    }
}

impl Model for Fence {
    type State = State;
    type Step = Step;

    fn initial(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut impl FnMut(Step, State)) {
        for step in
            (COORDINATOR..=SHARD)
                .map(Step::Enter)
                .chain([Step::Begin, Step::Send, Step::Receive])
        {
            if let Some(after) = self.after(*state, step) {
                next(step, after);
            }
        }
    }

    fn violation(&self, it: &State) -> Option<&'static str> {
        let served = it.request.filter(|it| it.holder == SHARD)?;
        (served.queued_in == FENCED || served.queued_in != served.began_in)
            .then_some("a request passes the fence")
    }
}

#[cfg(test)]
mod tests {
    use super::Fault::*;
    use super::*;
    use crate::search::shortest;

    #[test]
    fn no_request_passes_a_fence_with_all_of_its_rules_and_only_so() {
        let report = shortest(&Fence(None));
        assert_eq!(report.violation, None, "{:?}", report.trace);
        for fault in [
            SealAFrameAsItLeaves,
            RelayAnyGeneration,
            CoordinatorEntersTheFence,
        ] {
            assert!(
                shortest(&Fence(Some(fault))).violation.is_some(),
                "{fault:?}"
            );
        }
    }
}
