//! The task that streams one frozen view of a group to one follower.
//!
//! It keeps a window of pages on their way. After anything amiss it asks the follower how far it has
//! got, and reads on from there (go-back-N). So a pause or a partition costs a window, and the
//! follower's restart costs what its store had not flushed.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use base::{GroupId, codec};
use rpc::{CallError, Link};
use storage::{CompactionFilter, DiskError, Space, View};

use crate::configuration::Configuration;
use crate::context::{Context, TICK};
use crate::message::{Bookmark, Chunk, Label, Page, Position, Receipt, Ticket, push_bytes};

const WINDOW_PAGES: usize = 4;
/// A page that has a record also ends once it has passed over this many pages' worth of moved keys.
const MAX_SKIPPED_PAGES: usize = 32;
/// A snapshot is given up after pauses of this much in all, with no page taken between them.
const MAX_STALL: Duration = Duration::from_mins(1);
/// The pause while the follower waits for its disk.
const DISK_PAUSE: Duration = Duration::from_millis(10);
/// How long to wait for a receipt. It grows with each that is late, to suit a slow link.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Delivered,
    /// See [`Receipt::TooOld`].
    TooOld(Position),
    /// See [`Receipt::Busy`].
    Declined,
    Failed,
}

/// A group's hold on its courier. Dropping this stops it.
pub struct Delivery(Rc<Shared>);

struct Shared {
    ticket: Cell<Ticket>,
    has_begun: Cell<bool>,
    end: Cell<Option<End>>,
}

impl Delivery {
    /// Freezes the group's store as it is now.
    pub fn start(
        context: &Rc<Context>,
        (to, link): (base::NodeId, Link),
        label: Label,
        configuration: Rc<Configuration>,
    ) -> Self {
        let shared = Rc::new(Shared {
            ticket: label.ticket.into(),
            has_begun: Cell::default(),
            end: Cell::default(),
        });
        let courier = Courier {
            context: context.clone(),
            to,
            link,
            view: context.disk.store.freeze(label.group).into(),
            garbage: context.disk.store.compaction_filter(label.group),
            label,
            configuration,
            shared: Rc::downgrade(&shared),
            timeout: RECEIPT_TIMEOUT,
            stall: Duration::ZERO,
            sent: None,
        };
        context.host.spawn(courier.run());
        Self(shared)
    }

    /// The follower may have restarted.
    pub fn show(&self, ticket: Ticket) {
        self.0.ticket.set(ticket);
    }

    /// Whether the follower has taken any of it.
    pub fn has_begun(&self) -> bool {
        self.0.has_begun.get()
    }

    pub fn end(&self) -> Option<End> {
        self.0.end.get()
    }
}

struct Courier {
    context: Rc<Context>,
    to: base::NodeId,
    link: Link,
    view: Arc<dyn View + Send + Sync>,
    /// As of the view. After a split, the store keeps the child's rows until it comes to compact them.
    garbage: Option<Arc<dyn CompactionFilter>>,
    label: Label,
    configuration: Rc<Configuration>,
    shared: Weak<Shared>,
    timeout: Duration,
    stall: Duration,
    /// The end of the last page that was sent.
    sent: Option<Bookmark>,
}

type Reply = Result<Receipt, CallError>;

impl Courier {
    async fn run(mut self) {
        let end = self.deliver().await;
        if let Some(shared) = self.shared.upgrade() {
            shared.end.set(Some(end));
        }
    }

    async fn deliver(&mut self) -> End {
        while self.stall < MAX_STALL
            && let Some(ticket) = self.shared.upgrade().map(|it| it.ticket.get())
        {
            self.label.ticket = ticket;
            let mut reply = self.send(None).await;
            if let Ok(Receipt::SendFrom(bookmark)) = reply {
                let skipped = (self.sent.clone()).filter(|_| base::planted!("skip-lost-pages"));
                reply = self.stream(skipped.unwrap_or(bookmark)).await;
            }
            let pause = match reply {
                Ok(Receipt::Done) => return End::Delivered,
                Ok(Receipt::TooOld(base)) => return End::TooOld(base),
                Ok(Receipt::Busy) => return End::Declined,
                Ok(Receipt::AskAgain) => DISK_PAUSE,
                Err(CallError::TimedOut) => {
                    self.stall += self.timeout;
                    self.timeout += RECEIPT_TIMEOUT;
                    TICK
                }
                _ => TICK,
            };
            self.stall += pause;
            self.context.host.sleep(pause).await;
        }
        End::Failed
    }

    /// Returns the first reply that does not call for another page.
    async fn stream(&mut self, from: Bookmark) -> Reply {
        let Label {
            group, position, ..
        } = self.label;
        match self.sent {
            None => {
                tracing::info!(%group, of = group.name(), to = %self.to, position.index, "sending a snapshot")
            }
            Some(_) => {
                base::rare!("replica: a snapshot was resumed");
            }
        }
        let (mut reading, mut window) = (self.read(from), VecDeque::new());
        while self.shared.strong_count() > 0 {
            if let Some(page) = reading.take_if(|_| window.len() < WINDOW_PAGES) {
                let page = self.context.host.or_halt(page.await);
                reading = self.read(page.end.clone());
                self.sent = Some(page.end.clone());
                self.context.throttle(page.records.len()).await;
                window.push_back((self.context.host.now(), self.send(Some(page))));
                continue;
            }
            let Some((sent_at, reply)) = window.pop_front() else {
                break;
            };
            match reply.await {
                Ok(Receipt::Taken(pause)) => {
                    self.shared.upgrade().inspect(|it| it.has_begun.set(true));
                    self.stall = Duration::ZERO;
                    (self
                        .context
                        .host
                        .sleep_until(sent_at + pause.min(MAX_STALL)))
                    .await;
                }
                other => return other,
            }
        }
        Ok(Receipt::Refused)
    }

    fn send(&self, page: Option<Page>) -> impl Future<Output = Reply> + use<> {
        let (label, configuration) = (self.label, self.configuration.clone());
        self.link.call(
            &Chunk {
                label,
                configuration,
                page,
            },
            self.timeout,
        )
    }

    fn read(
        &self,
        from: Bookmark,
    ) -> Option<impl Future<Output = Result<Page, DiskError>> + use<>> {
        from.next.as_ref()?;
        let (view, group) = (self.view.clone(), self.label.group);
        let max_bytes = self.context.settings.snapshot_chunk_bytes;
        let garbage = self.garbage.clone();
        let read = move || read_page((&*view, garbage.as_deref()), group, from, max_bytes);
        Some(self.context.host.offload(read))
    }
}

fn read_page(
    (view, garbage): (&dyn View, Option<&dyn CompactionFilter>),
    group: GroupId,
    from: Bookmark,
    max_bytes: usize,
) -> Result<Page, DiskError> {
    let (first_space, mut start) = from.next.expect("there is more to read");
    let (mut records, mut count, mut next) = (Vec::new(), 0, None);
    let mut skipped_bytes = 0;
    for space in (Space::REPLICATED.into_iter()).skip_while(|it| *it != first_space) {
        view.scan(group, space, &start, None, &mut |key, value| {
            let bytes = key.len() + value.len();
            let is_full =
                records.len() + bytes > max_bytes || skipped_bytes / MAX_SKIPPED_PAGES > max_bytes;
            if !records.is_empty() && is_full {
                next = Some((space, key.to_vec()));
                return ControlFlow::Break(());
            }
            if garbage.is_some_and(|it| it.has_moved(space, key) && it.drops(space, key, value)) {
                skipped_bytes += bytes;
                return ControlFlow::Continue(());
            }
            codec::encode_into(&space, &mut records);
            push_bytes(&mut records, key);
            push_bytes(&mut records, value);
            count += 1;
            ControlFlow::Continue(())
        })?;
        if next.is_some() {
            break;
        }
        start.clear();
    }
    let digest = from.digest.then(count, &records);
    Ok(Page {
        after: from.digest,
        records: records.into(),
        end: Bookmark { digest, next },
    })
}
