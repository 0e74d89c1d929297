//! Nodes, and sets of them that fit in a byte.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

pub const MAX_NODES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NodeId(pub u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Nodes(u8);

impl Nodes {
    pub const NONE: Nodes = Nodes(0);

    pub fn first(count: u8) -> Nodes {
        Nodes((1 << count) - 1)
    }

    pub fn has(self, node: NodeId) -> bool {
        self.covers(node.into())
    }

    pub fn covers(self, other: Nodes) -> bool {
        (other - self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self == Nodes::NONE
    }

    pub fn len(self) -> u8 {
        self.0.count_ones() as u8
    }

    pub fn majority(self) -> u8 {
        self.len() / 2 + 1
    }

    pub fn iter(self) -> impl Iterator<Item = NodeId> {
        (0..MAX_NODES as u8).map(NodeId).filter(move |&node| self.has(node))
    }

    pub fn subsets(self) -> impl Iterator<Item = Nodes> {
        (0..=self.0).map(Nodes).filter(move |&subset| self.covers(subset))
    }
}

impl From<NodeId> for Nodes {
    fn from(node: NodeId) -> Nodes {
        Nodes(1 << node.0)
    }
}

impl FromIterator<NodeId> for Nodes {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Nodes {
        nodes.into_iter().fold(Nodes::NONE, Nodes::bitor)
    }
}

impl<T: Into<Nodes>> BitOr<T> for Nodes {
    type Output = Nodes;
    fn bitor(self, other: T) -> Nodes {
        Nodes(self.0 | other.into().0)
    }
}

impl BitAnd for Nodes {
    type Output = Nodes;
    fn bitand(self, other: Nodes) -> Nodes {
        Nodes(self.0 & other.0)
    }
}

impl<T: Into<Nodes>> Sub<T> for Nodes {
    type Output = Nodes;
    fn sub(self, other: T) -> Nodes {
        Nodes(self.0 & !other.into().0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0 + 1)
    }
}

impl fmt::Display for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.iter().map(|node| node.to_string())).join("+"))
    }
}
