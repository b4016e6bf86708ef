//! Merkle trees that prove membership and nothing about order, so a path needs no index.

use crate::{Digest, hash};

/// Every level of a tree, from the leaves up to the root.
#[derive(Clone, Debug)]
pub(crate) struct Tree(Vec<Vec<Digest>>);

impl Tree {
    /// Panics if there are no leaves.
    pub(crate) fn new(leaves: Vec<Digest>) -> Self {
        assert!(!leaves.is_empty(), "a tree has a leaf");
        let above = |level: &Vec<Digest>| {
            // A node without a sibling moves up as it is.
            let parent = |pair: &[Digest]| climb(pair[0], &pair[1..]);
            (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
        };
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    pub(crate) fn root(&self) -> Digest {
        self.0[self.0.len() - 1][0]
    }

    pub(crate) fn path(&self, leaf: usize) -> Vec<Digest> {
        let sibling = |(height, level): (usize, &Vec<_>)| level.get((leaf >> height) ^ 1).copied();
        let mut path = Vec::with_capacity(self.0.len() - 1);
        path.extend(self.0.iter().enumerate().filter_map(sibling));
        path
    }
}

/// The root that `path` leads to from `leaf`.
pub(crate) fn climb(leaf: Digest, path: &[Digest]) -> Digest {
    let parent = |a: Digest, b: &Digest| hash("harbormint/1/node", &(a.min(*b), a.max(*b)));
    path.iter().fold(leaf, parent)
}
