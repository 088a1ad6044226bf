//! A swap of voters and the restart rule together, small enough for every interleaving to be tried.
//!
//! A leads A, B and C, and D is a learner that should replace C. Any voter may stand at any time,
//! any leader may withdraw the swap, and once, any replica may wake with an older disk. A vote or
//! an acknowledgement is received at once, and may be acted on any time later. The replica that
//! woke asks the witnesses of the configuration in the best log that it has heard of.
//!
//! In a second search A demotes C, and later promotes it again. In further ones any of the three may
//! also stand with C reinstated, once a register outside the group says so, and D may take C's place.
//! Or D takes B's place while C stays demoted.
//! In the last, an operator's word that A is gone stands in for the register.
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
const WITHOUT_B: Set = 0b1101;
const NEW_PAIR: Set = 0b1001;
const EVERYONE: Set = 0b1111;
const LEAVER: usize = 2;

#[derive(Clone, Copy)]
pub struct Swap {
    pub first: Step,
    /// With three, there is no D.
    pub replicas: usize,
    pub may_reinstate: bool,
    pub may_vouch: bool,
    pub max_term: u8,
    /// Each wakes only when the last has caught up.
    pub old_disks: u8,
    pub without: Option<SwapRule>,
}

/// A rule that can be left out, to show that it is needed and that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwapRule {
    SwapsAreAnnounced,
    AnswersNameWitnesses,
    FormerElectorsAreWitnesses,
    OnlyLearnersCopyWhileAsking,
    TheDemotedCountForNothing,
    ReinstatementsAreRegistered,
    TheReinstatedSetFloors,
    OnlyACommitSettlesACandidacy,
    AReinstatedSwapStaysJoint,
    OnlyTheDemotedAreExcused,
    TheReplacedAreWitnesses,
    AnUnusedWordLapses,
}

/// The configurations that a log can come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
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
    NewcomerWithdrawn,
    JointNewcomer,
    /// D is to take the place of B, while C is demoted.
    PairAnnounced,
    PairJoint,
    PairLeft,
    PairSettled,
    /// The same four, once C is reinstated.
    TrioAnnounced,
    TrioJoint,
    TrioLeft,
    TrioSettled,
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
        reinstates: bool,
    },
    /// `holders` have acknowledged its whole log.
    Leader {
        holders: Set,
        has_committed: bool,
        /// It counts the demoted, and has yet to log them as voters.
        reinstates: bool,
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
    /// What the register held after the replica woke.
    registered: Option<u8>,
    /// Whether C may have counted, for all that the best log shows.
    may_be_reinstated: bool,
    /// The start of the last term in C's log, if it has answered.
    floor_of_demoted: (u8, u8),
    /// A voter has answered that this replica is demoted.
    is_demoted: bool,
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

/// An operator's word that A is gone, on which a candidate counts C with nothing on the register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    None,
    Given,
    /// A leader has been elected on it, so A must stay away.
    Used,
    /// A is back, and the word is still in force.
    Stale,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    word: Word,
    replicas: [Replica; 4],
    old_disks: u8,
    /// The highest number of a configuration under which a candidate has counted the demoted.
    registered: Option<u8>,
    /// What no replica can see, for the checks.
    terms_led: u8,
    committed: Log,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Vouch,
    /// A comes back, since the word has brought no leader.
    Return,
    Stand(usize),
    Reinstate(usize),
    AnnounceNewcomer(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Win(usize),
    Copy {
        leader: usize,
        follower: usize,
    },
    Commit(usize),
    Advance(usize),
    Withdraw(usize),
    Forget {
        replica: usize,
        kept: usize,
    },
    Ask {
        asker: usize,
        answerer: usize,
    },
}

impl Step {
    fn voters(self) -> Set {
        match self {
            Self::Learning | Self::Announced | Self::Withdrawn | Self::TrioAnnounced => OLD_VOTERS,
            Self::Joint | Self::TrioJoint => EVERYONE,
            Self::Left | Self::Settled | Self::JointNewcomer | Self::PairJoint => NEW_VOTERS,
            Self::Three | Self::JointDemotion | Self::JointPromotion | Self::Promoted => OLD_VOTERS,
            Self::JustDemoted
            | Self::Demoted
            | Self::PromotionAnnounced
            | Self::PromotionWithdrawn
            | Self::NewcomerAnnounced
            | Self::NewcomerWithdrawn
            | Self::PairAnnounced => PAIR,
            Self::PairLeft | Self::PairSettled => NEW_PAIR,
            Self::TrioLeft | Self::TrioSettled => WITHOUT_B,
        }
    }

    fn is_quorum(self, set: Set) -> bool {
        let is_majority = |voters: Set| (set & voters).count_ones() >= 2;
        match self {
            Self::Joint => is_majority(OLD_VOTERS) && is_majority(NEW_VOTERS),
            Self::JointDemotion | Self::JointPromotion | Self::JointNewcomer => is_majority(PAIR),
            Self::PairJoint => is_majority(PAIR) && is_majority(NEW_PAIR),
            Self::TrioJoint => is_majority(OLD_VOTERS) && is_majority(WITHOUT_B),
            _ => is_majority(self.voters()),
        }
    }
}

impl Action {
    /// Whether `replica` sends or receives anything.
    fn involves(self, replica: usize) -> bool {
        match self {
            Self::Vote { voter, candidate } => [voter, candidate].contains(&replica),
            Self::Copy { leader, follower } => [leader, follower].contains(&replica),
            Self::Ask { asker, answerer } => [asker, answerer].contains(&replica),
            other => other == Self::Reinstate(replica),
        }
    }
}

impl Role {
    fn reinstates(&self) -> bool {
        match *self {
            Self::Follower => false,
            Self::Candidate { reinstates, .. } | Self::Leader { reinstates, .. } => reinstates,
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

    /// The number of its latest configuration.
    fn number(&self) -> u8 {
        self.log
            .windows(2)
            .filter(|it| it[0].step != it[1].step)
            .count() as u8
    }

    fn is_recovered(&self) -> bool {
        self.inquiry.is_none() && self.position() >= self.floor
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
            ..
        } = &mut self.role
        {
            *holders = 0;
        }
    }

    fn append(&mut self, me: usize, step: Step) {
        self.lead(me, step, false);
    }

    fn lead(&mut self, me: usize, step: Step, reinstates: bool) {
        let term = self.term;
        self.log.push(Entry { term, step });
        let (holders, has_committed) = (1 << me, false);
        self.role = Role::Leader {
            holders,
            has_committed,
            reinstates,
        };
    }
}

impl Swap {
    fn keeps(&self, rule: SwapRule) -> bool {
        self.without != Some(rule)
    }

    fn witnesses(&self, step: Step) -> Set {
        match step {
            Step::Announced | Step::TrioAnnounced | Step::TrioLeft => EVERYONE,
            Step::Withdrawn | Step::Left if self.keeps(SwapRule::FormerElectorsAreWitnesses) => {
                EVERYONE
            }
            Step::PromotionAnnounced => OLD_VOTERS,
            Step::NewcomerAnnounced
            | Step::NewcomerWithdrawn
            | Step::PairAnnounced
            | Step::PairLeft => NEW_VOTERS,
            Step::JustDemoted | Step::PromotionWithdrawn
                if self.keeps(SwapRule::FormerElectorsAreWitnesses) =>
            {
                OLD_VOTERS
            }
            _ => step.voters(),
        }
    }

    /// The configuration that counts C as a voter, in place of one that does not.
    fn reinstated(&self, step: Step) -> Option<Step> {
        match step {
            Step::PairJoint if self.keeps(SwapRule::AReinstatedSwapStaysJoint) => {
                Some(Step::TrioJoint)
            }
            Step::PairAnnounced | Step::PairJoint => Some(Step::TrioAnnounced),
            Step::PairLeft => Some(Step::TrioLeft),
            Step::PairSettled => Some(Step::TrioSettled),
            Step::NewcomerAnnounced => Some(Step::Announced),
            Step::NewcomerWithdrawn => Some(Step::Withdrawn),
            Step::JointNewcomer if self.keeps(SwapRule::AReinstatedSwapStaysJoint) => {
                Some(Step::Joint)
            }
            Step::JointDemotion
            | Step::JustDemoted
            | Step::Demoted
            | Step::PromotionAnnounced
            | Step::PromotionWithdrawn
            | Step::JointPromotion
            | Step::JointNewcomer => Some(Step::Promoted),
            _ => None,
        }
    }

    /// Whether the log of `replica` is too early to show what came of the `registered` candidacy.
    fn may_be_reinstated(&self, replica: &Replica, registered: Option<u8>) -> bool {
        let rivals = u8::from(self.keeps(SwapRule::OnlyACommitSettlesACandidacy));
        self.reinstated(replica.last().step).is_some()
            && registered.is_some_and(|it| replica.number() <= it + rivals)
    }

    /// The configuration whose quorums `replica` goes by.
    fn electorate(&self, replica: &Replica) -> Step {
        match replica.last().step {
            step if replica.role.reinstates() => self.reinstated(step).expect("it has stood so"),
            Step::Demoted if !self.keeps(SwapRule::TheDemotedCountForNothing) => Step::Three,
            step => step,
        }
    }

    /// Returns nothing if `action` is not possible now.
    fn act(&self, group: &mut Group, action: Action) -> Option<()> {
        if matches!(group.word, Word::Given | Word::Used) && action.involves(0) {
            return None;
        }
        match action {
            Action::Vouch => {
                (self.may_vouch && group.word == Word::None).then(|| group.word = Word::Given)
            }
            Action::Return => self.end_word(group),
            Action::Stand(me) => self.stand(&mut group.replicas[me], me, false),
            Action::Reinstate(me) => self.reinstate(group, me),
            Action::AnnounceNewcomer(me) => {
                let is_vacant = group.settled_step(me)? == Step::Demoted && self.replicas == 4;
                is_vacant.then(|| group.replicas[me].append(me, Step::NewcomerAnnounced))
            }
            Action::Vote { voter, candidate } => group.vote(voter, candidate),
            Action::Win(me) => group.win(me, self.electorate(&group.replicas[me])),
            Action::Copy { leader, follower } => self.copy(group, leader, follower),
            Action::Commit(me) => group.commit(me, self.electorate(&group.replicas[me])),
            Action::Advance(me) => {
                let step = self.next_step(group.settled_step(me)?, me)?;
                group.replicas[me].append(me, step);
                Some(())
            }
            Action::Withdraw(me) => {
                let step = match group.settled_step(me)? {
                    Step::Announced | Step::TrioAnnounced => Step::Withdrawn,
                    Step::PromotionAnnounced => Step::PromotionWithdrawn,
                    Step::NewcomerAnnounced | Step::PairAnnounced => Step::NewcomerWithdrawn,
                    _ => return None,
                };
                group.replicas[me].append(me, step);
                Some(())
            }
            Action::Forget { replica, kept } => self.forget(group, replica, kept),
            Action::Ask { asker, answerer } => self.ask(group, asker, answerer),
        }
    }

    fn next_step(&self, step: Step, leader: usize) -> Option<Step> {
        Some(match step {
            Step::Learning if self.keeps(SwapRule::SwapsAreAnnounced) => Step::Announced,
            Step::Learning | Step::Announced => Step::Joint,
            Step::Joint if leader != LEAVER => Step::Left,
            Step::JointNewcomer if self.keeps(SwapRule::TheReplacedAreWitnesses) => Step::Left,
            Step::Left | Step::JointNewcomer => Step::Settled,
            Step::Three if leader != LEAVER => Step::JointDemotion,
            Step::JointDemotion if leader != LEAVER => Step::JustDemoted,
            Step::JustDemoted => Step::Demoted,
            Step::Demoted if self.keeps(SwapRule::SwapsAreAnnounced) => Step::PromotionAnnounced,
            Step::Demoted | Step::PromotionAnnounced => Step::JointPromotion,
            Step::JointPromotion => Step::Promoted,
            Step::NewcomerAnnounced => Step::JointNewcomer,
            Step::NewcomerWithdrawn => Step::PromotionAnnounced,
            Step::PairAnnounced => Step::PairJoint,
            Step::PairJoint if leader != 1 => Step::PairLeft,
            Step::PairLeft => Step::PairSettled,
            Step::TrioAnnounced => Step::TrioJoint,
            Step::TrioJoint if leader != 1 => Step::TrioLeft,
            Step::TrioLeft => Step::TrioSettled,
            Step::PairJoint
            | Step::PairSettled
            | Step::TrioJoint
            | Step::TrioSettled
            | Step::Three
            | Step::JointDemotion
            | Step::PromotionWithdrawn
            | Step::Promoted
            | Step::Joint
            | Step::Withdrawn
            | Step::Settled => return None,
        })
    }

    fn stand(&self, replica: &mut Replica, me: usize, reinstates: bool) -> Option<()> {
        let step = replica.last().step;
        let step = if reinstates {
            self.reinstated(step)?
        } else {
            step
        };
        let is_voter = step.voters() & 1 << me != 0;
        (replica.is_recovered() && is_voter && replica.term < self.max_term).then(|| {
            (replica.term, replica.has_voted) = (replica.term + 1, true);
            let votes = 1 << me;
            replica.role = Role::Candidate { votes, reinstates };
        })
    }

    /// Stands with C reinstated, or having won so, logs that. It registers at the last moment, which
    /// tells the fewest replicas.
    fn reinstate(&self, group: &mut Group, me: usize) -> Option<()> {
        let replica = &mut group.replicas[me];
        if let Role::Leader { reinstates, .. } = replica.role {
            return reinstates.then(|| replica.append(me, self.electorate(replica)));
        }
        self.stand(replica, me, true)
            .filter(|()| self.may_reinstate)?;
        if self.keeps(SwapRule::ReinstatementsAreRegistered) && group.word == Word::None {
            group.registered = group.registered.max(Some(replica.number()));
        }
        Some(())
    }

    fn end_word(&self, group: &mut Group) -> Option<()> {
        (group.word == Word::Given).then(|| group.word = Word::Stale)?;
        if self.keeps(SwapRule::AnUnusedWordLapses) {
            group.word = Word::None;
            for replica in &mut group.replicas {
                if let Role::Candidate { reinstates, .. } = &mut replica.role {
                    *reinstates = false;
                }
            }
        }
        Some(())
    }

    fn copy(&self, group: &mut Group, leader: usize, follower: usize) -> Option<()> {
        let [from, to] = group.replicas.get_disjoint_mut([leader, follower]).ok()?;
        let is_voter = self.electorate(from).voters() & 1 << follower != 0;
        let is_barred = is_voter && self.keeps(SwapRule::OnlyLearnersCopyWhileAsking);
        let has_left = !is_voter
            && (follower == 1 || follower == LEAVER && self.reinstated(from.last().step).is_none());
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
        let are_recovered = group.replicas.iter().all(Replica::is_recovered);
        let replica = &mut group.replicas[me];
        if group.old_disks == self.old_disks || !are_recovered || kept > replica.log.len() {
            return None;
        }
        group.old_disks += 1;
        replica.log.truncate(kept);
        let last = replica.last();
        (replica.term, replica.has_voted, replica.role) = (last.term, true, Role::Follower);
        replica.inquiry = Some(Inquiry {
            answered: 1 << me,
            term: 0,
            floor: (0, 0),
            best: replica.position(),
            witnesses: self.witnesses(last.step),
            registered: group.registered,
            may_be_reinstated: self.may_be_reinstated(replica, group.registered),
            floor_of_demoted: (0, 0),
            is_demoted: false,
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
        if answerer == LEAVER
            && inquiry.registered.is_some()
            && self.keeps(SwapRule::TheReinstatedSetFloors)
        {
            inquiry.floor_of_demoted = (last.term, 0);
        }
        let has_no_vote =
            last.step.voters() & 1 << me == 0 || !self.keeps(SwapRule::OnlyTheDemotedAreExcused);
        inquiry.is_demoted |= me == LEAVER
            && has_no_vote
            && !self.may_be_reinstated(other, inquiry.registered)
            && self.reinstated(last.step).is_some()
            && match last.step {
                Step::PairJoint => false,
                Step::PairLeft | Step::PairSettled => NEW_PAIR & 1 << answerer != 0,
                _ => PAIR & 1 << answerer != 0,
            };
        if other.position() > inquiry.best && self.keeps(SwapRule::AnswersNameWitnesses) {
            (inquiry.best, inquiry.witnesses) = (other.position(), self.witnesses(last.step));
            inquiry.may_be_reinstated = self.may_be_reinstated(other, inquiry.registered);
        }
        let (witnesses, floor) = match (inquiry.may_be_reinstated, inquiry.is_demoted) {
            (true, _) => (
                inquiry.witnesses | 1 << LEAVER,
                inquiry.floor.max(inquiry.floor_of_demoted),
            ),
            (false, true) => (0, inquiry.floor),
            (false, false) => (inquiry.witnesses, inquiry.floor),
        };
        if let Some(ended) = asker.inquiry.take_if(|it| witnesses & !it.answered == 0) {
            asker.hear_term(ended.term);
            (asker.has_voted, asker.floor) = (true, floor);
        }
        Some(())
    }
}

impl Group {
    fn vote(&mut self, voter: usize, candidate: usize) -> Option<()> {
        let [from, to] = self.replicas.get_disjoint_mut([voter, candidate]).ok()?;
        let is_good_enough = to.position() >= from.position().max(from.floor);
        let Role::Candidate { votes, .. } = &mut to.role else {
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
        matches!(replica.role, Role::Candidate { votes, .. } if step.is_quorum(votes)).then(|| {
            if self.terms_led & 1 << replica.term != 0 {
                self.broken = Some(ONE_LEADER);
            }
            self.terms_led |= 1 << replica.term;
            if replica.role.reinstates() && self.word == Word::Given {
                self.word = Word::Used;
            }
            match replica.role.reinstates() {
                true => replica.lead(me, replica.last().step, true),
                false => replica.append(me, step),
            }
        })
    }

    fn commit(&mut self, me: usize, step: Step) -> Option<()> {
        let leader = &mut self.replicas[me];
        let Role::Leader {
            holders,
            has_committed,
            ..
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
        (is_settled && !replica.role.reinstates()).then_some(replica.last().step)
    }
}

impl Model for Swap {
    type State = Group;
    type Action = Action;

    fn init_states(&self) -> Vec<Group> {
        let (term, step) = (1, self.first);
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
            reinstates: false,
            has_committed: true,
        };
        vec![Group {
            replicas,
            old_disks: 0,
            word: Word::None,
            registered: None,
            terms_led: 1 << term,
            committed: log,
            broken: None,
        }]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Action>) {
        use Action::*;
        let count = self.replicas;
        actions.extend([Vouch, Return].into_iter().filter(|_| self.may_vouch));
        for (me, replica) in group.replicas[..count].iter().enumerate() {
            actions.extend(
                [
                    Stand,
                    Reinstate,
                    Win,
                    Commit,
                    Advance,
                    AnnounceNewcomer,
                    Withdraw,
                ]
                .map(|action| action(me)),
            );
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
        vec![
            Property::<Self>::always(ONE_LEADER, |_, group| group.broken != Some(ONE_LEADER)),
            Property::<Self>::always(KEPT, |_, group| group.broken != Some(KEPT)),
            Property::<Self>::sometimes("the swap ends", |_, group| {
                group.old_disks > 0
                    && group.committed.iter().any(|it| {
                        matches!(it.step, Step::Settled | Step::Promoted | Step::PairSettled)
                    })
            }),
        ]
    }
}
