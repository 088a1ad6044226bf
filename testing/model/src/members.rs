//! A swap of voters and the restart rule together, small enough for every interleaving to be tried.
//!
//! A leads A, B and C, and D is a learner that should replace C. Any voter may stand at any time,
//! any leader may withdraw the swap, and once, any replica may wake with an older disk. A vote or
//! an acknowledgement is received at once, and may be acted on any time later. The replica that
//! woke asks the witnesses of the configuration in the best log that it has heard of.
//!
//! In a second search A demotes C, and later promotes it again, however little of the log C has.
//! In a third C is demoted, D may take its place, no disk is old, and an operator vouches for everyone.
//!
//! Entries hold no commands, since the first entry of each term is as easily lost as any other.

use smallvec::SmallVec;
use stateright::{Model, Property};

pub const ONE_LEADER: &str = "a term has one leader";
pub const KEPT: &str = "a committed entry is never replaced";

/// A set of replicas, one bit for each.
type Set = u8;
type Log = SmallVec<[Entry; 8]>;

const OLD_VOTERS: Set = 0b0111;
const NEW_VOTERS: Set = 0b1011;
const PAIR: Set = 0b0011;
const EVERYONE: Set = 0b1111;
const LEAVER: usize = 2;

#[derive(Clone, Copy)]
pub struct Swap {
    pub plot: Plot,
    pub max_term: u8,
    pub without: Option<SwapRule>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Plot {
    Replacement,
    /// There is no D.
    Demotion,
    Reinstatement,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwapRule {
    SwapsAreAnnounced,
    AnswersNameWitnesses,
    FormerElectorsAreWitnesses,
    OnlyLearnersCopyWhileAsking,
    TheDemotedCountForNothing,
    NewcomersAreReinstatedJointly,
}

/// The configurations that a log can come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Learning,
    Announced,
    Withdrawn,
    Joint,
    Left,
    Settled,
    /// Its announcement names no new elector, so this stands for that too.
    Three,
    JointDemotion,
    JustDemoted,
    Demoted,
    PromotionAnnounced,
    PromotionWithdrawn,
    JointPromotion,
    Promoted,
    /// D is to take the place of C, which is demoted.
    NewcomerAnnounced,
    JointNewcomer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// The latest configuration as of this entry.
    step: Step,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate {
        votes: Set,
    },
    /// `holders` have acknowledged its whole log.
    Leader {
        holders: Set,
        has_committed: bool,
    },
}

/// What a restarted replica has gathered from the answers so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    answered: Set,
    term: u8,
    floor: (u8, u8),
    /// The last position of the best log, whose configuration names the witnesses.
    best: (u8, u8),
    witnesses: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    has_voted: bool,
    log: Log,
    role: Role,
    inquiry: Option<Inquiry>,
    floor: (u8, u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    replicas: [Replica; 4],
    has_forgotten: bool,
    /// What no replica can see, for the checks.
    terms_led: u8,
    committed: Log,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Stand(usize),
    Vote { voter: usize, candidate: usize },
    Win(usize),
    Copy { leader: usize, follower: usize },
    Commit(usize),
    Advance(usize),
    Withdraw(usize),
    Forget { replica: usize, kept: usize },
    Ask { asker: usize, answerer: usize },
}

impl Step {
    fn voters(self) -> Set {
        match self {
            Self::Learning | Self::Announced | Self::Withdrawn => OLD_VOTERS,
            Self::Joint => EVERYONE,
            Self::Left | Self::Settled | Self::JointNewcomer => NEW_VOTERS,
            Self::Three | Self::JointDemotion | Self::JointPromotion | Self::Promoted => OLD_VOTERS,
            Self::JustDemoted
            | Self::Demoted
            | Self::PromotionAnnounced
            | Self::NewcomerAnnounced
            | Self::PromotionWithdrawn => PAIR,
        }
    }

    fn is_quorum(self, set: Set) -> bool {
        let is_majority = |voters: Set| (set & voters).count_ones() >= 2;
        match self {
            Self::Joint => is_majority(OLD_VOTERS) && is_majority(NEW_VOTERS),
            Self::JointDemotion | Self::JointPromotion | Self::JointNewcomer => is_majority(PAIR),
            _ => is_majority(self.voters()),
        }
    }
}

impl Replica {
    fn last(&self) -> Entry {
        self.log[self.log.len() - 1]
    }

    fn position(&self) -> (u8, u8) {
        (self.last().term, self.log.len() as u8)
    }

    fn hear_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.has_voted, self.role) = (term, false, Role::Follower);
        }
    }

    /// Drops what can no longer matter, so that states that are alike are equal.
    fn tidy(&mut self) {
        if self.position() >= self.floor {
            self.floor = (0, 0);
        }
        if let Role::Leader {
            holders,
            has_committed: true,
        } = &mut self.role
        {
            *holders = 0;
        }
    }

    fn append(&mut self, me: usize, step: Step) {
        let term = self.term;
        self.log.push(Entry { term, step });
        let (holders, has_committed) = (1 << me, false);
        self.role = Role::Leader {
            holders,
            has_committed,
        };
    }
}

impl Swap {
    fn keeps(&self, rule: SwapRule) -> bool {
        self.without != Some(rule)
    }

    fn witnesses(&self, step: Step) -> Set {
        match step {
            Step::Announced => EVERYONE,
            Step::Withdrawn | Step::Left if self.keeps(SwapRule::FormerElectorsAreWitnesses) => {
                EVERYONE
            }
            Step::PromotionAnnounced => OLD_VOTERS,
            Step::JustDemoted | Step::PromotionWithdrawn
                if self.keeps(SwapRule::FormerElectorsAreWitnesses) =>
            {
                OLD_VOTERS
            }
            _ => step.voters(),
        }
    }

    /// The configuration whose quorums `replica` goes by.
    fn electorate(&self, replica: &Replica) -> Step {
        let is_vouched_for =
            self.plot == Plot::Reinstatement && !matches!(replica.role, Role::Leader { .. });
        match replica.last().step {
            Step::Demoted | Step::NewcomerAnnounced if is_vouched_for => Step::Promoted,
            Step::JointNewcomer if is_vouched_for => {
                match self.keeps(SwapRule::NewcomersAreReinstatedJointly) {
                    true => Step::Joint,
                    false => Step::Settled,
                }
            }
            Step::Demoted if !self.keeps(SwapRule::TheDemotedCountForNothing) => Step::Three,
            step => step,
        }
    }

    /// Returns nothing if `action` is not possible now.
    fn act(&self, group: &mut Group, action: Action) -> Option<()> {
        match action {
            Action::Stand(me) => self.stand(&mut group.replicas[me], me),
            Action::Vote { voter, candidate } => group.vote(voter, candidate),
            Action::Win(me) => group.win(me, self.electorate(&group.replicas[me])),
            Action::Copy { leader, follower } => self.copy(group, leader, follower),
            Action::Commit(me) => group.commit(me, self.electorate(&group.replicas[me])),
            Action::Advance(me) => {
                let step = match group.settled_step(me)? {
                    Step::Learning if self.keeps(SwapRule::SwapsAreAnnounced) => Step::Announced,
                    Step::Learning | Step::Announced => Step::Joint,
                    Step::Joint if me != LEAVER => Step::Left,
                    Step::Left => Step::Settled,
                    Step::Three if me != LEAVER => Step::JointDemotion,
                    Step::JointDemotion if me != LEAVER => Step::JustDemoted,
                    Step::JustDemoted => Step::Demoted,
                    Step::Demoted if self.plot == Plot::Reinstatement => Step::NewcomerAnnounced,
                    Step::NewcomerAnnounced => Step::JointNewcomer,
                    Step::JointNewcomer => Step::Settled,
                    Step::Demoted if self.keeps(SwapRule::SwapsAreAnnounced) => {
                        Step::PromotionAnnounced
                    }
                    Step::Demoted | Step::PromotionAnnounced => Step::JointPromotion,
                    Step::JointPromotion => Step::Promoted,
                    Step::Three
                    | Step::JointDemotion
                    | Step::PromotionWithdrawn
                    | Step::Promoted
                    | Step::Joint
                    | Step::Withdrawn
                    | Step::Settled => return None,
                };
                group.replicas[me].append(me, step);
                Some(())
            }
            Action::Withdraw(me) => {
                let step = match group.settled_step(me)? {
                    Step::Announced => Step::Withdrawn,
                    Step::PromotionAnnounced => Step::PromotionWithdrawn,
                    _ => return None,
                };
                group.replicas[me].append(me, step);
                Some(())
            }
            Action::Forget { replica, kept } => self.forget(group, replica, kept),
            Action::Ask { asker, answerer } => self.ask(group, asker, answerer),
        }
    }

    fn stand(&self, replica: &mut Replica, me: usize) -> Option<()> {
        let is_recovered = replica.inquiry.is_none() && replica.position() >= replica.floor;
        let is_voter = self.electorate(replica).voters() & 1 << me != 0;
        (is_recovered && is_voter && replica.term < self.max_term).then(|| {
            (replica.term, replica.has_voted) = (replica.term + 1, true);
            replica.role = Role::Candidate { votes: 1 << me };
        })
    }

    fn copy(&self, group: &mut Group, leader: usize, follower: usize) -> Option<()> {
        let [from, to] = group.replicas.get_disjoint_mut([leader, follower]).ok()?;
        let is_voter = from.last().step.voters() & 1 << follower != 0;
        let is_barred = is_voter && self.keeps(SwapRule::OnlyLearnersCopyWhileAsking);
        let has_left = follower == LEAVER && matches!(from.last().step, Step::Left | Step::Settled);
        let Role::Leader { holders, .. } = &mut from.role else {
            return None;
        };
        if to.term > from.term || has_left || to.inquiry.is_some() && is_barred {
            return None;
        }
        *holders |= 1 << follower;
        to.hear_term(from.term);
        (to.log, to.role) = (from.log.clone(), Role::Follower);
        Some(())
    }

    fn forget(&self, group: &mut Group, me: usize, kept: usize) -> Option<()> {
        let replica = &mut group.replicas[me];
        if group.has_forgotten || self.plot == Plot::Reinstatement || kept > replica.log.len() {
            return None;
        }
        group.has_forgotten = true;
        replica.log.truncate(kept);
        let last = replica.last();
        (replica.term, replica.has_voted, replica.role) = (last.term, true, Role::Follower);
        replica.inquiry = Some(Inquiry {
            answered: 1 << me,
            term: 0,
            floor: (0, 0),
            best: replica.position(),
            witnesses: self.witnesses(last.step),
        });
        Some(())
    }

    fn ask(&self, group: &mut Group, me: usize, answerer: usize) -> Option<()> {
        let [asker, other] = group.replicas.get_disjoint_mut([me, answerer]).ok()?;
        let inquiry = (asker.inquiry.as_mut()).filter(|it| it.answered & 1 << answerer == 0)?;
        if let Role::Leader { holders, .. } = &mut other.role {
            *holders &= !(1 << me);
        }
        let last = other.last();
        inquiry.answered |= 1 << answerer;
        inquiry.term = inquiry.term.max(other.term);
        if last.step.voters() & 1 << answerer != 0 {
            inquiry.floor = inquiry.floor.max(other.position());
        }
        if other.position() > inquiry.best && self.keeps(SwapRule::AnswersNameWitnesses) {
            (inquiry.best, inquiry.witnesses) = (other.position(), self.witnesses(last.step));
        }
        if let Some(ended) = asker.inquiry.take_if(|it| it.witnesses & !it.answered == 0) {
            asker.hear_term(ended.term);
            (asker.has_voted, asker.floor) = (true, ended.floor);
        }
        Some(())
    }
}

impl Group {
    fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let [from, to] = self.replicas.get_disjoint_mut([voter, candidate]).ok()?;
        let is_good_enough = to.position() >= from.position().max(from.floor);
        let Role::Candidate { votes } = &mut to.role else {
            return None;
        };
        from.hear_term(to.term);
        let is_free = from.inquiry.is_none() && from.term == to.term && !from.has_voted;
        (is_free && is_good_enough).then(|| {
            from.has_voted = true;
            *votes |= 1 << voter;
        })
    }

    fn win(&mut self, me: usize, step: Step) -> Option<()> {
        let replica = &mut self.replicas[me];
        matches!(replica.role, Role::Candidate { votes } if step.is_quorum(votes)).then(|| {
            if self.terms_led & 1 << replica.term != 0 {
                self.broken = Some(ONE_LEADER);
            }
            self.terms_led |= 1 << replica.term;
            replica.append(me, step);
        })
    }

    fn commit(&mut self, me: usize, step: Step) -> Option<()> {
        let leader = &mut self.replicas[me];
        let Role::Leader {
            holders,
            has_committed,
        } = &mut leader.role
        else {
            return None;
        };
        step.is_quorum(*holders).then(|| *has_committed = true)?;
        if leader.log.starts_with(&self.committed) {
            self.committed = leader.log.clone();
        } else if !self.committed.starts_with(&leader.log) {
            self.broken = Some(KEPT);
        }
        Some(())
    }

    /// The configuration of a leader that has committed all that it has logged.
    fn settled_step(&self, me: usize) -> Option<Step> {
        let replica = &self.replicas[me];
        let is_settled =
            matches!(replica.role, Role::Leader { has_committed, .. } if has_committed);
        is_settled.then_some(replica.last().step)
    }
}

impl Model for Swap {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        let (term, step) = match self.plot {
            Plot::Replacement => (1, Step::Learning),
            Plot::Demotion => (1, Step::Three),
            Plot::Reinstatement => (1, Step::Demoted),
        };
        let log = Log::from_slice(&[Entry { term, step }]);
        let mut replicas = [(); 4].map(|()| Replica {
            term,
            has_voted: true,
            log: log.clone(),
            role: Role::Follower,
            inquiry: None,
            floor: (0, 0),
        });
        replicas[0].role = Role::Leader {
            holders: EVERYONE,
            has_committed: true,
        };
        vec![Group {
            replicas,
            has_forgotten: false,
            terms_led: 1 << term,
            committed: log,
            broken: None,
        }]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        use Action::*;
        let count = if self.plot == Plot::Demotion { 3 } else { 4 };
        for (me, replica) in group.replicas[..count].iter().enumerate() {
            actions.extend([Stand, Win, Commit, Advance, Withdraw].map(|action| action(me)));
            actions.extend((1..=replica.log.len()).map(|kept| Forget { replica: me, kept }));
            actions.extend((0..count).filter_map(|other| match replica.role {
                Role::Leader { .. } => Some(Copy {
                    leader: me,
                    follower: other,
                }),
                Role::Candidate { .. } => Some(Vote {
                    voter: other,
                    candidate: me,
                }),
                Role::Follower => (replica.inquiry).map(|_| Ask {
                    asker: me,
                    answerer: other,
                }),
            }));
        }
    }

    fn next_state(&self, group: &Group, action: Action) -> Option<Group> {
        let mut next = group.clone();
        self.act(&mut next, action)?;
        next.replicas.iter_mut().for_each(Replica::tidy);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let laggard = Property::<Self>::sometimes("a laggard's vote decides", |_, group| {
            let has_won_by_it = |it: &Replica| {
                it.last().step == Step::Promoted && it.role == Role::Candidate { votes: 0b0110 }
            };
            group.replicas[LEAVER].log.len() == 1 && group.replicas.iter().any(has_won_by_it)
        });
        let mut properties = vec![
            Property::<Self>::always(ONE_LEADER, |_, group| group.broken != Some(ONE_LEADER)),
            Property::<Self>::always(KEPT, |_, group| group.broken != Some(KEPT)),
            Property::<Self>::sometimes("the swap ends", |swap, group| {
                (group.has_forgotten || swap.plot == Plot::Reinstatement)
                    && group
                        .committed
                        .iter()
                        .any(|it| matches!(it.step, Step::Settled | Step::Promoted))
            }),
        ];
        properties.extend((self.plot == Plot::Demotion).then_some(laggard));
        properties
    }
}
