//! Passes each inquiry to the threads that have open transactions, and gathers their answers.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{Host, Instant};
use rpc::{Responder, Server};

use super::{ANSWER_TIMEOUT, ATTEND_FOR, Attend, Inquiry, Users};

/// Far more than a cluster's coordinators have threads.
const MAX_THREADS: usize = 1 << 16;
/// Any more are told that there are no users.
const MAX_OPEN_INQUIRIES: usize = 1 << 10;

#[derive(Default)]
struct Directory {
    threads: BTreeMap<u64, Thread>,
    open: BTreeMap<u64, Open>,
    next_number: u64,
    is_tidying: bool,
}

struct Thread {
    heard_at: Instant,
    /// `None` while it is at work on an inquiry.
    waiting: Option<Responder<Vec<(u64, Inquiry)>>>,
}

struct Open {
    inquiry: Inquiry,
    unanswered: BTreeSet<u64>,
    users: Users,
    asker: Responder<Users>,
}

/// Every oracle node runs one. It saves nothing, and needs no leader.
pub fn serve_lock_directory(host: &Host, server: &Server) {
    // An answer to an earlier life of this node must not pass for one to this.
    let directory = Rc::new(RefCell::new(Directory {
        next_number: host.random(),
        ..Directory::default()
    }));
    let (this, clock) = (directory.clone(), host.clone());
    server.on_request(move |attend, responder| {
        let mut directory = this.borrow_mut();
        directory.attend(attend, responder, clock.now());
        if !std::mem::replace(&mut directory.is_tidying, true) {
            clock.spawn(keep_tidy(this.clone(), clock.clone()));
        }
    });
    let host = host.clone();
    server.on_request(move |inquiry, asker| {
        let Some(number) = directory.borrow_mut().inquire(inquiry, asker) else {
            return;
        };
        let (directory, clock) = (directory.clone(), host.clone());
        host.spawn(async move {
            clock.sleep(ANSWER_TIMEOUT).await;
            directory.borrow_mut().give_up(number);
        });
    });
}

async fn keep_tidy(directory: Rc<RefCell<Directory>>, host: Host) {
    while directory.borrow().is_tidying {
        host.sleep(ATTEND_FOR).await;
        directory.borrow_mut().tidy(host.now());
    }
}

impl Directory {
    fn attend(&mut self, attend: Attend, responder: Responder<Vec<(u64, Inquiry)>>, now: Instant) {
        let Attend {
            thread,
            answers,
            is_leaving,
        } = attend;
        for (number, users) in answers {
            if let Some(open) = self.open.get_mut(&number) {
                open.unanswered.remove(&thread);
                open.users.add(users);
            }
        }
        self.threads.remove(&thread);
        if is_leaving || self.threads.len() == MAX_THREADS {
            (self.open.values_mut()).for_each(|it| _ = it.unanswered.remove(&thread));
            responder.reply(&Vec::new());
        } else {
            let (heard_at, waiting) = (now, Some(responder));
            self.threads.insert(thread, Thread { heard_at, waiting });
            self.pass_on(thread);
        }
        for (_, done) in self.open.extract_if(.., |_, it| it.unanswered.is_empty()) {
            done.asker.reply(&done.users);
        }
    }

    /// The inquiry's number, unless it has been answered at once.
    fn inquire(&mut self, inquiry: Inquiry, asker: Responder<Users>) -> Option<u64> {
        let users = Users::default();
        if self.threads.is_empty() || self.open.len() == MAX_OPEN_INQUIRIES {
            asker.reply(&users);
            return None;
        }
        let (number, threads) = (self.next_number, self.threads.keys().copied());
        let unanswered = BTreeSet::from_iter(threads);
        self.next_number = number.wrapping_add(1);
        let open = Open {
            inquiry,
            unanswered: unanswered.clone(),
            users,
            asker,
        };
        self.open.insert(number, open);
        unanswered.into_iter().for_each(|it| self.pass_on(it));
        Some(number)
    }

    /// Sends `thread` all that it has yet to answer, if it is waiting.
    fn pass_on(&mut self, thread: u64) {
        let owed = (self.open.iter()).filter(|(_, it)| it.unanswered.contains(&thread));
        let owed = Vec::from_iter(owed.map(|(number, it)| (*number, it.inquiry.clone())));
        let known = self.threads.get_mut(&thread).filter(|_| !owed.is_empty());
        if let Some(responder) = known.and_then(|it| it.waiting.take()) {
            responder.reply(&owed);
        }
    }

    /// Those that have not answered hold up no further inquiry, until they attend again.
    fn give_up(&mut self, number: u64) {
        if let Some(open) = self.open.remove(&number) {
            base::rare!("txn: a thread does not answer an inquiry about its locks");
            let is_absent = |id, it: &Thread| open.unanswered.contains(&id) && it.waiting.is_none();
            self.threads.retain(|id, it| !is_absent(*id, it));
            open.asker.reply(&open.users);
        }
    }

    /// Has each thread show that it lives, and forgets those that did not when they were last asked.
    fn tidy(&mut self, now: Instant) {
        self.threads.retain(|_, thread| {
            if now < thread.heard_at + ATTEND_FOR {
                return true;
            }
            match thread.waiting.take() {
                Some(responder) => responder.reply(&Vec::new()),
                None => return now < thread.heard_at + 2 * ATTEND_FOR,
            }
            true
        });
        self.is_tidying = !self.threads.is_empty();
    }
}
