//! Answers one request for changes, from wherever its cursor lies.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use base::{KeySpan, Timestamp};
use protocol::changes::{ChangePage, Cursor, Discarded, ReadChanges};
use protocol::{Refusal, ToShard};
use rpc::Server;

use super::backlog::Backlog;
use super::page::{Filled, PageBuilder};
use crate::Shards;
use crate::leader::Leader;
use crate::machine::Replicated;
use crate::machine::tail::{Chunk, Spilled, Tail};
use crate::replica::Replica;
use crate::resolved::walk::{self, Scope};

/// How long a request waits for something to read. It is then answered with nothing.
const WAIT: Duration = Duration::from_secs(1);

/// Where the next changes are.
pub(super) enum Source {
    Tail(Filled),
    /// The rest of one table's rows, of a commit that spilled.
    Spill(Timestamp, KeySpan),
    Backlog(Rc<Backlog>),
}

impl Shards {
    pub(crate) fn serve_changes(&self, server: &Server) {
        let shards = self.clone();
        server.serve(move |ToShard::<ReadChanges> { route, verb }| {
            let shards = shards.clone();
            async move {
                let found = shards.answer(route, verb, |leader, verb| async { Ok((leader, verb)) });
                let (leader, request) = found.await?;
                let replica = shards.replica(route.shard).ok_or(Refusal::AskAgain)?;
                let reading = pin!(replica.read_changes(&leader, request));
                (leader.within_term(reading).await).unwrap_or(Err(Refusal::AskAgain))
            }
        });
    }
}

impl Replica {
    async fn read_changes(
        self: &Rc<Self>,
        leader: &Rc<Leader>,
        mut request: ReadChanges,
    ) -> Result<Result<ChangePage, Discarded>, Refusal> {
        let (node, position) = (&self.node, request.from.touched());
        let incarnation = node.bulletin.incarnation();
        if incarnation
            .as_ref()
            .is_some_and(|it| position < it.written_off)
            && !base::planted!("read-changes-across-a-loss-in-part")
        {
            return Ok(Err(Discarded::IN_PART));
        }
        let mut gaps = incarnation.iter().flat_map(|it| &it.gaps);
        if let Some(gap) = gaps.find(|it| it.contains(position)) {
            return Ok(Err(Discarded { cut: gap.cut }));
        }
        let generation = incarnation.map(|it| it.generation).unwrap_or_default();
        if generation.is_fenced() {
            return Err(Refusal::NotLeader(None));
        }
        leader.check_horizon(position)?;
        request.page_bytes = request.page_bytes.min(node.settings.page_bytes);
        self.readers.note(leader, position);
        // A reader must learn that time has passed, even while nothing commits.
        node.bulletin.want(self.state.borrow().resolved);

        let from = request.from.clone();
        let source = (self.readers.progressed).wait_for(|| self.source(leader, &request));
        let (changes, next) = match node.host.timeout(WAIT, source).await {
            Err(_) => (Vec::new(), request.from),
            Ok(Source::Tail(filled)) => filled,
            Ok(Source::Spill(at, span)) => self.read_spill(leader, at, span, &request).await?,
            Ok(Source::Backlog(backlog)) => self.read_backlog(&backlog, request).await,
        };
        self.expect_reader(&from, &next);
        Ok(Ok(ChangePage {
            changes: changes.into(),
            next,
            generation,
        }))
    }

    /// `None` if the request must wait.
    fn source(self: &Rc<Self>, leader: &Rc<Leader>, request: &ReadChanges) -> Option<Source> {
        let (from, start) = (
            &request.from,
            self.start_tail(self.node.settings.max_tail_bytes),
        );
        if from.commit <= start && !base::planted!("read-only-the-tail") {
            return self.backlog(leader, from, start).map(Source::Backlog);
        }
        let state = self.state.borrow();
        (from.commit <= state.resolved).then(|| read_tail(&state, request))
    }

    /// Starts a tail unless there is one, and returns its start.
    pub(super) fn start_tail(&self, max_bytes: usize) -> Timestamp {
        let mut state = self.state.borrow_mut();
        // A backlog ends where the tail starts, and must leave no cursor in a span that was discarded.
        let start = match self.node.bulletin.is_discarded(state.last_commit) {
            true => state.resolved,
            false => state.last_commit,
        };
        let tail = state
            .tail
            .get_or_insert_with(|| Tail::new(start, max_bytes));
        tail.limit_to(max_bytes);
        tail.start()
    }

    pub(super) async fn read_spill(
        &self,
        leader: &Leader,
        commit: Timestamp,
        span: KeySpan,
        request: &ReadChanges,
    ) -> Result<Filled, Refusal> {
        base::rare!("shard: a spilled commit is read as changes");
        let keys = (self.state.borrow().tail.as_ref()).and_then(|it| it.keys_of_spill(commit));
        let scope = Scope {
            slots: leader.slots,
            end: Some(span.end.clone()),
            keys,
            after: Timestamp(commit.0 - 1),
            through: Some(commit),
        };
        let found = (self.walk_history(leader, scope, walk::Cursor::at(span.start))).await?;
        let mut page = PageBuilder::new(request);
        found.changes().for_each(|it| page.pass(it));
        let key = found.next.map_or(span.end, walk::Cursor::into_key);
        Ok(page.end_at(Cursor { commit, key }))
    }

    /// A page of a walk, of which garbage collection has taken nothing.
    pub(super) async fn walk_history(
        &self,
        leader: &Leader,
        scope: Scope,
        from: walk::Cursor,
    ) -> Result<walk::Page, Refusal> {
        loop {
            let oldest_spiller = leader.spills.borrow().open().next();
            let page = self.walk(scope.clone(), from.clone()).await;
            if Cursor::after(scope.after).commit < leader.bounds.get().horizon {
                return Err(Refusal::TooOld);
            }
            if !oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
                return Ok(page);
            }
        }
    }
}

/// The request's cursor must lie in the tail, and not beyond what is resolved.
pub(super) fn read_tail(state: &Replicated, request: &ReadChanges) -> Source {
    let tail = state.tail.as_ref().expect("it has been started");
    let (from, mut page, mut has_passed_any) = (&request.from, PageBuilder::new(request), false);
    for chunk in tail.chunks_from(from) {
        match chunk {
            Chunk::Rows(rows) => {
                for change in rows.starting_at(from) {
                    if page.is_full() {
                        return Source::Tail(page.end_at(change.cursor()));
                    }
                    page.pass(change);
                    has_passed_any = true;
                }
            }
            &Chunk::Spilled(Spilled { commit, .. }) if has_passed_any => {
                let key = Vec::new();
                return Source::Tail(page.end_at(Cursor { commit, key }));
            }
            Chunk::Spilled(spill) => {
                if let Some(span) = unread_span(spill, from) {
                    return Source::Spill(spill.commit, span);
                }
            }
        }
    }
    Source::Tail(page.end_at(Cursor::after(state.resolved)))
}

fn unread_span(spill: &Spilled, from: &Cursor) -> Option<KeySpan> {
    let mut rests = spill.spans.iter().cloned().map(|mut span| {
        if from.has_passed(spill.commit, &span.start) {
            span.start.clone_from(&from.key);
        }
        span
    });
    rests.find(|it| !it.is_empty())
}
