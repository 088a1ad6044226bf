//! Finds each wait that is the youngest of some cycle, without searching from each in turn.
//!
//! The graph has a node for each wait, and one for each transaction that a wait keeps from releasing
//! its locks. The waiters of a group reach its holders by way of shared nodes, so the graph is no
//! larger than the reports. One pass shows that it has no cycle, and usually that is all.
//!
//! Within a strongly connected component, imagine the waits being added from the oldest to the youngest. A wait is the
//! youngest of a cycle if it is on one as soon as it is added. When each edge first lies on a cycle is
//! found by bisecting on that order (Tarjan, "An improved algorithm for hierarchical clustering using
//! strong components", 1983). That takes a pass over the component for each halving.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use base::{HashMap, TxnId, effort};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::unionfind::UnionFind;
use protocol::deadlock::{Reporter, Victim, WaitGroup, Waiter};

pub type Groups = BTreeMap<Reporter, Vec<WaitGroup>>;

#[derive(Default)]
pub struct Cycles {
    /// The youngest wait of each cycle, under its reporter and its waiter.
    pub victims: Vec<((Reporter, TxnId), Victim)>,
    /// The waiters and holders that are on any cycle.
    pub waits: Groups,
}

type Node = usize;
/// A wait's place in order of age, from 1 for the oldest.
type Rank = usize;

#[derive(Clone, Copy)]
struct Edge {
    from: Node,
    to: Node,
    /// That of the wait which it leaves, or else 0.
    rank: Rank,
}

/// The first nodes are the waits, in the order of the reports.
#[derive(Default)]
struct Graph {
    nodes: usize,
    /// Each edge that leaves a shared node comes before all those that lead to that node.
    edges: Vec<Edge>,
    stuck: HashMap<TxnId, Node>,
}

pub fn search<'a>(reports: impl IntoIterator<Item = (&'a Reporter, &'a Vec<WaitGroup>)>) -> Cycles {
    let groups = (reports.into_iter()).flat_map(|(by, groups)| groups.iter().map(|it| (*by, it)));
    let groups = Vec::from_iter(groups);
    let waits = (groups.iter()).flat_map(|(by, group)| group.waiters.iter().map(|it| (*by, it)));
    let waits = Vec::from_iter(waits);
    let graph = Graph::new(&groups, &waits);
    let mut components = Components::new(graph.nodes);
    let (mut edges, _) = components.split(graph.edges_beyond_cycles(), 0);
    if base::planted!("take-a-chain-for-a-cycle") {
        edges.clone_from(&graph.edges);
    }
    let mut is_on_a_cycle = vec![false; graph.nodes];
    edges.iter().for_each(|it| is_on_a_cycle[it.from] = true);
    let mut by_age = Vec::from_iter((0..waits.len()).filter(|it| is_on_a_cycle[*it]));
    if by_age.is_empty() {
        return Cycles::default();
    }
    by_age.sort_by_key(|it| waits[*it].1.age());
    let mut ranks = vec![0; graph.nodes];
    (by_age.iter().zip(1..)).for_each(|(wait, rank)| ranks[*wait] = rank);
    edges.iter_mut().for_each(|it| it.rank = ranks[it.from]);

    // Most components are one cycle, which only the youngest wait closes.
    let youngest = by_age.len();
    let (earlier, last) = components.split(edges, youngest - 1);
    components.bisect(earlier, 0..=youngest - 1);
    components.close(&last, youngest);

    let holders = graph.holders_on_first_cycles(&components.first_exits);
    let closes_a_cycle =
        |wait: &Node| components.first_exits[*wait].is_some_and(|(rank, _)| rank == ranks[*wait]);
    let victim = |wait: Node| {
        let (reporter, waiter) = waits[wait];
        let victim = Victim {
            waiter: waiter.txn,
            holder: holders[wait].expect("a wait on a cycle leads to a holder"),
            is_deferring: waiter.is_deferring,
        };
        ((reporter, waiter.txn), victim)
    };
    Cycles {
        victims: Vec::from_iter(by_age.into_iter().filter(closes_a_cycle).map(victim)),
        waits: graph.waits_among(&groups, &is_on_a_cycle),
    }
}

impl Graph {
    fn new(groups: &[(Reporter, &WaitGroup)], waits: &[(Reporter, &Waiter)]) -> Self {
        let mut graph = Self {
            nodes: waits.len(),
            ..Self::default()
        };
        for (wait, (_, waiter)) in waits.iter().enumerate() {
            for txn in waiter.stuck() {
                let node = *graph.stuck.entry(txn).or_insert(graph.nodes);
                graph.nodes = graph.nodes.max(node + 1);
                graph.link(node, wait);
            }
        }
        let mut first_wait = 0;
        for (_, group) in groups {
            graph.add_group(group, first_wait);
            first_wait += group.waiters.len();
        }
        graph
    }

    /// A waiter that is also a holder must reach every holder but itself. So there is a node for each
    /// prefix of the holders, and if need be for each suffix. A holder that is not stuck is left out.
    fn add_group(&mut self, group: &WaitGroup, first_wait: Node) {
        effort::spend(group.holders.len() + group.waiters.len());
        let holders = (group.holders.iter()).filter_map(|txn| Some((*txn, *self.stuck.get(txn)?)));
        let (txns, nodes): (Vec<_>, Vec<_>) = holders.unzip();
        let (prefixes, mut suffixes) = (self.add_prefixes(nodes.iter()), None);
        for (wait, waiter) in (first_wait..).zip(&group.waiters) {
            let own_place = txns.binary_search(&waiter.txn).ok();
            let targets = match own_place.filter(|_| !base::planted!("wait-for-ones-own-share")) {
                None => [prefixes[nodes.len()], None],
                Some(place) => {
                    let suffixes =
                        suffixes.get_or_insert_with(|| self.add_prefixes(nodes.iter().rev()));
                    [prefixes[place], suffixes[nodes.len() - 1 - place]]
                }
            };
            for target in targets.into_iter().flatten() {
                self.link(wait, target);
            }
        }
    }

    /// For each count from 0, a node that reaches just so many of the first `nodes`.
    fn add_prefixes<'a>(&mut self, nodes: impl Iterator<Item = &'a Node>) -> Vec<Option<Node>> {
        let mut prefixes = vec![None];
        for &node in nodes {
            let Some(shorter) = prefixes[prefixes.len() - 1] else {
                prefixes.push(Some(node));
                continue;
            };
            let prefix = self.nodes;
            self.nodes += 1;
            self.link(prefix, shorter);
            self.link(prefix, node);
            prefixes.push(Some(prefix));
        }
        prefixes
    }

    fn link(&mut self, from: Node, to: Node) {
        self.edges.push(Edge { from, to, rank: 0 });
    }

    /// The edges that are on a cycle or can be reached from one. To peel off the others, from the nodes that
    /// nothing leads to, is several times quicker than to find components.
    fn edges_beyond_cycles(&self) -> Vec<Edge> {
        effort::spend(self.edges.len());
        let (mut entries, mut last_exits) = (vec![0_u32; self.nodes], vec![None; self.nodes]);
        // For each edge, the one before it that leaves the same node.
        let mut earlier_exits = Vec::with_capacity(self.edges.len());
        for (place, edge) in self.edges.iter().enumerate() {
            entries[edge.to] += 1;
            earlier_exits.push(last_exits[edge.from].replace(place));
        }
        let mut unreached = Vec::from_iter((0..self.nodes).filter(|it| entries[*it] == 0));
        while let Some(node) = unreached.pop() {
            let mut exit = last_exits[node];
            while let Some(place) = exit {
                let to = self.edges[place].to;
                entries[to] -= 1;
                if entries[to] == 0 {
                    unreached.push(to);
                }
                exit = earlier_exits[place];
            }
        }
        Vec::from_iter(self.edges.iter().copied().filter(|it| entries[it.from] > 0))
    }

    /// For each node, the first transaction along the cycle that it was first on.
    fn holders_on_first_cycles(&self, first_exits: &[Option<(Rank, Node)>]) -> Vec<Option<TxnId>> {
        let mut holders = vec![None; self.nodes];
        for (txn, node) in &self.stuck {
            holders[*node] = Some(*txn);
        }
        for Edge { from, .. } in &self.edges {
            if let (None, Some((_, exit))) = (holders[*from], first_exits[*from]) {
                holders[*from] = holders[exit];
            }
        }
        holders
    }

    fn waits_among(&self, groups: &[(Reporter, &WaitGroup)], is_kept: &[bool]) -> Groups {
        let (mut kept, mut are_waits_kept) = (Groups::new(), is_kept.iter());
        for (reporter, group) in groups {
            let waiters = group.waiters.iter().zip(are_waits_kept.by_ref());
            let waiters = Vec::from_iter(waiters.filter(|it| *it.1).map(|it| it.0.clone()));
            if !waiters.is_empty() {
                let is_kept = |txn: &TxnId| self.stuck.get(txn).is_some_and(|it| is_kept[*it]);
                let holders = group.holders.iter().copied().filter(is_kept).collect();
                (kept.entry(*reporter).or_default()).push(WaitGroup { holders, waiters });
            }
        }
        kept
    }
}

/// The strongly connected components, as they grow with each rank.
struct Components {
    merged: UnionFind<Node>,
    /// For each node, the least rank at which it is on a cycle, and the next node along that cycle.
    first_exits: Vec<Option<(Rank, Node)>>,
    /// Each component's number in the graph that [`split`](Self::split) is making. Otherwise `None`.
    numbers: Vec<Option<NodeIndex>>,
}

impl Components {
    fn new(nodes: usize) -> Self {
        Self {
            merged: UnionFind::new(nodes),
            first_exits: vec![None; nodes],
            numbers: vec![None; nodes],
        }
    }

    /// Finds the rank at which each of `edges` is first on a cycle, which is known to be among `ranks`.
    /// All the edges of earlier cycles must have been [closed](Self::close).
    fn bisect(&mut self, edges: Vec<Edge>, ranks: RangeInclusive<Rank>) {
        let (first, last) = ranks.into_inner();
        if edges.is_empty() || first == last {
            return self.close(&edges, last);
        }
        let middle = first.midpoint(last);
        let (earlier, later) = self.split(edges, middle);
        self.bisect(earlier, first..=middle);
        self.bisect(later, middle + 1..=last);
    }

    /// Notes that `edges` are first on a cycle at `rank`.
    fn close(&mut self, edges: &[Edge], rank: Rank) {
        for edge in edges {
            self.merged.union(edge.from, edge.to);
            self.first_exits[edge.from].get_or_insert((rank, edge.to));
        }
    }

    /// Separates the edges that are on a cycle by `rank` from the others.
    fn split(&mut self, edges: Vec<Edge>, rank: Rank) -> (Vec<Edge>, Vec<Edge>) {
        effort::spend(edges.len());
        let mut graph = DiGraph::<Node, ()>::new();
        let mut ends = Vec::with_capacity(edges.len());
        for edge in edges.iter().filter(|it| it.rank <= rank) {
            let [from, to] = [edge.from, edge.to].map(|node| {
                let component = self.merged.find_mut(node);
                *self.numbers[component].get_or_insert_with(|| graph.add_node(component))
            });
            graph.add_edge(from, to, ());
            ends.push((from, to));
        }
        graph.node_weights().for_each(|it| self.numbers[*it] = None);
        let mut labels = vec![0; graph.node_count()];
        for (label, members) in kosaraju_scc(&graph).into_iter().enumerate() {
            members.iter().for_each(|it| labels[it.index()] = label);
        }
        let mut are_within =
            (ends.iter()).map(|(from, to)| labels[from.index()] == labels[to.index()]);
        (edges.into_iter()).partition(|it| it.rank <= rank && are_within.next() == Some(true))
    }
}
