//! How attempts at one posting add up to its outcome.
//!
//! An attempt whose answer was lost may have committed, and may *still* commit: it can be sitting
//! in a frozen coordinator's socket. So it is repeated under the same id, and the ledger's primary
//! key lets at most one of the attempts through.
//!
//! That leaves the repeat which is declined for lack of funds. It proves nothing: the lost attempt
//! may be what took the funds, or may commit once there are more. Looking in the ledger would prove
//! nothing either. The client instead tries to take the id with a void row, and whichever row ends
//! up holding the id is the outcome, for good.

use super::Outcome;

/// What one attempt learned.
#[derive(Clone, Copy, Debug)]
pub enum Answer {
    Committed,
    InsufficientFunds,
    IdTaken,
    Voided,
    /// It certainly had no effect.
    Aborted,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// No attempt so far can have committed. Send the posting.
    Fresh,
    /// One may have. Send the posting again.
    InDoubt,
    /// One may have, and a later one was declined. Void the id.
    Voiding,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Next {
    Attempt(Stage),
    Settled(Outcome),
    /// The id is taken, though the database said that no attempt committed.
    Contradiction,
}

impl Stage {
    pub fn after(self, answer: Answer) -> Next {
        match (self, answer) {
            (_, Answer::Committed) => Next::Settled(Outcome::Acknowledged),
            (_, Answer::Voided) => Next::Settled(Outcome::Declined),
            (Self::Fresh, Answer::InsufficientFunds) => Next::Settled(Outcome::Declined),
            (Self::Fresh, Answer::IdTaken) => Next::Contradiction,
            (Self::Fresh, Answer::Lost) => Next::Attempt(Self::InDoubt),
            (Self::InDoubt, Answer::IdTaken) => Next::Settled(Outcome::Acknowledged),
            (Self::InDoubt, Answer::InsufficientFunds) => Next::Attempt(Self::Voiding),
            (_, Answer::Aborted | Answer::Lost) | (Self::Voiding, _) => Next::Attempt(self),
        }
    }

    /// The outcome if the client stops trying now.
    pub fn given_up(self) -> Outcome {
        match self {
            Self::Fresh => Outcome::Abandoned,
            Self::InDoubt | Self::Voiding => Outcome::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Answer::*;
    use super::*;

    fn story(answers: &[Answer]) -> Next {
        let start = Next::Attempt(Stage::Fresh);
        answers.iter().fold(start, |next, &answer| match next {
            Next::Attempt(stage) => stage.after(answer),
            over => panic!("{answer:?} came after {over:?}"),
        })
    }

    #[test]
    fn a_taken_id_after_a_lost_answer_means_committed() {
        let next = story(&[Lost, Aborted, IdTaken]);
        assert_eq!(next, Next::Settled(Outcome::Acknowledged));
    }

    #[test]
    fn a_taken_id_after_only_aborts_is_a_wrong_answer() {
        assert_eq!(story(&[Aborted, IdTaken]), Next::Contradiction);
    }

    #[test]
    fn a_decline_is_final_when_nothing_is_in_doubt() {
        let next = story(&[Aborted, InsufficientFunds]);
        assert_eq!(next, Next::Settled(Outcome::Declined));
    }

    #[test]
    fn a_decline_after_a_lost_answer_is_decided_by_who_holds_the_id() {
        let voided = story(&[Lost, InsufficientFunds, Lost, Voided]);
        assert_eq!(voided, Next::Settled(Outcome::Declined));
        let committed = story(&[Lost, InsufficientFunds, Committed]);
        assert_eq!(committed, Next::Settled(Outcome::Acknowledged));
    }
}
