//! Another replica of a group, and the tickets that tell its boots apart.
//!
//! Boot ids are random, so they cannot say which of two boots is the later. Instead, whenever a
//! peer speaks under a boot id other than the last, its ticket is voided and a new one drawn,
//! which it can learn only from an answer. A dead boot never does, so what it left in flight is
//! dropped for ever. If a dead boot's late question voids a live boot's ticket, the live one is
//! told, and asks again.

use base::{Address, BootId, Host};
use rpc::Link;

use crate::Member;
use crate::context::Context;
use crate::message::{Nonce, Report, Ticket};

/// A thread makes sure this often that the other voters' nodes still answer.
const WATCH_TICKS: u32 = 10;

pub struct Peer {
    pub address: Address,
    /// It takes no detour: a group needs only a majority, and a member that is cut off should not lead.
    pub link: Link,
    boot: Option<BootId>,
    /// What the peer must show us.
    pub issued: Ticket,
    /// What we show the peer.
    pub held: Option<Ticket>,
    /// Our unanswered question. There is one whenever we hold no ticket.
    pub question: Option<Nonce>,
    /// The peer's latest answer to this boot.
    pub report: Option<Report>,
    /// The boot that gave it.
    pub reporter: Option<BootId>,
    /// It was given too soon to show that this replica may go on.
    pub is_report_early: bool,
    pub quiet_ticks: u32,
    /// For how long its node has answered nothing, if it is a voter. No change of leader resets this.
    unreached_ticks: u32,
    /// For how long `question` has gone unanswered.
    pub unanswered_ticks: u32,
}

impl Peer {
    pub fn new(context: &Context, member: &Member) -> Self {
        Self {
            address: member.address.clone(),
            link: context.links.to(&member.address).direct(),
            boot: None,
            issued: Ticket(context.host.random()),
            held: None,
            question: Some(Nonce(context.host.random())),
            report: None,
            reporter: None,
            is_report_early: false,
            quiet_ticks: 0,
            unreached_ticks: 0,
            unanswered_ticks: 0,
        }
    }

    /// Notes that the peer spoke as `boot`. Returns whether that is a change.
    pub fn meet(&mut self, host: &Host, boot: BootId) -> bool {
        let is_new = self.boot.replace(boot) != Some(boot);
        if is_new {
            if !base::planted!("trust-messages-of-an-earlier-boot") {
                self.issued = Ticket(host.random());
            }
            self.lose_ticket(host);
        }
        is_new
    }

    /// Followers send each other nothing, yet any may come to lead, and must then know whom to demote.
    pub fn tick(&mut self, context: &Context, is_voter: bool) {
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        if is_voter && context.ticks.get().is_multiple_of(WATCH_TICKS) {
            self.link.keep_in_touch();
        }
        self.unreached_ticks = match is_voter && (self.link.is_down() || self.link.is_unanswered())
        {
            true => self.unreached_ticks.saturating_add(1),
            false => 0,
        };
        if self.unreached_ticks >= WATCH_TICKS {
            self.seek_detour(context);
        }
    }

    /// For how long its node may have been gone. That can have begun just after it was last watched.
    pub fn absent_ticks(&self) -> u32 {
        match self.unreached_ticks {
            ticks @ ..WATCH_TICKS => ticks,
            ticks => ticks.saturating_add(WATCH_TICKS),
        }
    }

    /// Has other nodes try the peer, if it does not answer this one.
    pub fn seek_detour(&self, context: &Context) {
        context.links.to(&self.address).probe();
    }

    /// Whether the peer answers another node, so that the fault may as well be this one's.
    pub fn is_reached_by_others(&self, context: &Context) -> bool {
        context.links.to(&self.address).is_detoured() && !base::planted!("demote-across-a-cut-link")
    }

    pub fn lose_ticket(&mut self, host: &Host) {
        self.held = None;
        self.raise_question(host);
    }

    pub fn raise_question(&mut self, host: &Host) {
        self.question.get_or_insert_with(|| Nonce(host.random()));
    }
}
