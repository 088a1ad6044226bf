//! The restart rule in a group of five, of which any two may wake with empty disks, at any time.
//!
//! Replica 0 leads term 1, and has logged one entry. It counts an acknowledgement any time after that was
//! given, unless it has heard from the giver's next boot. Up to two others stand for term 2, and count
//! votes in the same way.
//!
//! With three copies it is enough to hear from all the others. With five it is not: B acknowledges the
//! entry, forgets, and asks D. Then D acknowledges, and the leader commits, forgets, and answers B.
//! So B asks twice. Once all have heard from its new boot, nothing more can rest on the old one.

use crate::search::Model;

pub const KEPT: &str = "a new leader lacks a committed entry";
pub const ONE_LEADER: &str = "a term has two leaders";

const COPIES: usize = 5;
const EVERYONE: Set = (1 << COPIES) - 1;
const OLD_DISKS: u32 = 2;
const FIRST_LEADER: usize = 0;

/// A set of replicas, one bit for each.
type Set = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ThreeAnswers,
    AllAnswers,
    /// Each time a replica hears of a peer's new boot, it asks all the others again.
    AllAnswersSinceTheLastBoot,
}

pub struct FiveCopies {
    pub rule: Rule,
    /// Replicas 1 to this may stand.
    pub candidates: usize,
}

#[derive(Clone, Copy, Default, Hash)]
struct Replica {
    has_entry: bool,
    /// A replica enters term 2 only by voting in it, or by taking itself to have.
    has_voted: bool,
    /// It votes as if it had the entry.
    has_floor: bool,
    /// Who has acknowledged its entry, or voted for it. Empty unless it leads or stands.
    backers: Set,
    inquiry: Option<Inquiry>,
}

#[derive(Clone, Copy, Default, Hash)]
struct Inquiry {
    /// Those whose present boots it has heard from.
    met: Set,
    answered: Set,
    saw_entry: bool,
    saw_vote: bool,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Group {
    replicas: [Replica; COPIES],
    losses: u32,
    is_committed: bool,
    winners: u8,
    has_winner_without_entry: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Acknowledge(usize),
    Stand(usize),
    Vote { voter: usize, candidate: usize },
    Count(usize),
    Forget(usize),
    Ask { asker: usize, answerer: usize },
}

impl FiveCopies {
    /// Returns nothing if `step` is not possible now.
    fn take(&self, group: &mut Group, step: Step) -> Option<()> {
        match step {
            Step::Acknowledge(me) => {
                let [leader, it] = group.replicas.get_disjoint_mut([FIRST_LEADER, me]).ok()?;
                (leader.backers != 0 && it.inquiry.is_none() && !it.has_voted).then(|| {
                    (it.has_entry, it.has_floor) = (true, false);
                    leader.backers |= 1 << me;
                })
            }
            Step::Stand(me) => {
                let it = &mut group.replicas[me];
                let is_free = it.inquiry.is_none() && !it.has_voted && !it.has_floor;
                (is_free && (1..=self.candidates).contains(&me))
                    .then(|| (it.has_voted, it.backers) = (true, 1 << me))
            }
            Step::Vote { voter, candidate } => {
                let [from, to] = group.replicas.get_disjoint_mut([voter, candidate]).ok()?;
                let is_good_enough = to.has_entry || !from.has_entry && !from.has_floor;
                let is_free = from.inquiry.is_none() && !from.has_voted;
                (to.has_voted && to.backers != 0 && is_free && is_good_enough).then(|| {
                    (from.has_voted, from.backers) = (true, 0);
                    to.backers |= 1 << voter;
                })
            }
            Step::Count(me) => group.count(me),
            Step::Forget(me) => (group.losses < OLD_DISKS).then(|| group.forget(me)),
            Step::Ask { asker, answerer } => self.ask(group, asker, answerer),
        }
    }

    fn ask(&self, group: &mut Group, me: usize, answerer: usize) -> Option<()> {
        let [asker, other] = group.replicas.get_disjoint_mut([me, answerer]).ok()?;
        let inquiry = (asker.inquiry.as_mut()).filter(|it| it.answered & 1 << answerer == 0)?;
        other.backers &= !(1 << me);
        if self.rule == Rule::AllAnswersSinceTheLastBoot && inquiry.met & 1 << answerer == 0 {
            *inquiry = Inquiry {
                met: inquiry.met | 1 << answerer,
                ..Inquiry::default()
            };
        }
        inquiry.answered |= 1 << answerer;
        inquiry.saw_entry |= other.has_entry;
        inquiry.saw_vote |= other.has_voted;
        let is_over = |it: &mut Inquiry| match self.rule {
            Rule::ThreeAnswers => it.answered.count_ones() == 3,
            _ => it.answered | 1 << me == EVERYONE,
        };
        if let Some(ended) = asker.inquiry.take_if(is_over) {
            (asker.has_floor, asker.has_voted) = (ended.saw_entry, ended.saw_vote);
        }
        Some(())
    }
}

impl Group {
    fn count(&mut self, me: usize) -> Option<()> {
        let it = &mut self.replicas[me];
        (it.backers.count_ones() as usize > COPIES / 2).then(|| it.backers = 0)?;
        if it.has_voted {
            self.winners += 1;
            self.has_winner_without_entry |= !it.has_entry;
        } else {
            self.is_committed = true;
        }
        Some(())
    }

    fn forget(&mut self, me: usize) {
        self.losses += 1;
        for inquiry in self.replicas.iter_mut().flat_map(|it| &mut it.inquiry) {
            inquiry.met &= !(1 << me);
        }
        self.replicas[me] = Replica {
            inquiry: Some(Inquiry::default()),
            ..Replica::default()
        };
    }
}

impl Model for FiveCopies {
    type State = Group;
    type Step = Step;

    fn initial(&self) -> Group {
        let mut group = Group::default();
        let leader = &mut group.replicas[FIRST_LEADER];
        (leader.has_entry, leader.backers) = (true, 1 << FIRST_LEADER);
        group
    }

    fn steps(&self, group: &Group, next: &mut impl FnMut(Step, Group)) {
        for me in 0..COPIES {
            let own = [Step::Acknowledge, Step::Stand, Step::Count, Step::Forget].map(|it| it(me));
            let with = |other| {
                [
                    Step::Vote {
                        voter: me,
                        candidate: other,
                    },
                    Step::Ask {
                        asker: me,
                        answerer: other,
                    },
                ]
            };
            for step in own.into_iter().chain((0..COPIES).flat_map(with)) {
                let mut after = *group;
                if self.take(&mut after, step).is_some() {
                    next(step, after);
                }
            }
        }
    }

    fn violation(&self, group: &Group) -> Option<&'static str> {
        let lost = (group.is_committed && group.has_winner_without_entry).then_some(KEPT);
        lost.or((group.winners > 1).then_some(ONE_LEADER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn violation(rule: Rule) -> Option<&'static str> {
        let candidates = 1;
        let report = crate::search::exhaust(&FiveCopies { rule, candidates }, 26, 4);
        println!("{rule:?}: {} states", report.states);
        report.violation
    }

    #[test]
    fn five_copies_survive_two_old_disks() {
        assert_eq!(violation(Rule::AllAnswersSinceTheLastBoot), None);
    }

    #[test]
    fn neither_three_answers_nor_one_round_of_four_is_enough() {
        assert!(violation(Rule::ThreeAnswers).is_some());
        assert!(violation(Rule::AllAnswers).is_some());
    }
}
