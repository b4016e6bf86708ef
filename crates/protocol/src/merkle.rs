//! Merkle trees that prove membership and nothing about order, so a path needs no index.

use crate::{Digest, encoding::hash_each, hash};

const NODE_DOMAIN: &str = "harbormint/1/node";

/// Every level of a tree, from the leaves up to the root.
#[derive(Clone, Debug)]
pub(crate) struct Tree(Vec<Vec<Digest>>);

impl Tree {
    /// Panics if there are no leaves.
    pub(crate) fn new(leaves: Vec<Digest>) -> Self {
        assert!(!leaves.is_empty(), "a tree has a leaf");
        let above = |level: &Vec<Digest>| {
            let (pairs, odd) = level.as_chunks();
            let mut above = hash_each(pairs.iter().map(|[a, b]| (NODE_DOMAIN, sorted(a, b))));
            // A node without a sibling moves up as it is.
            above.extend(odd);
            (level.len() > 1).then_some(above)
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
    let parent = |a: Digest, b: &Digest| hash(NODE_DOMAIN, &sorted(&a, b));
    path.iter().fold(leaf, parent)
}

fn sorted<'a>(a: &'a Digest, b: &'a Digest) -> (&'a Digest, &'a Digest) {
    if a <= b { (a, b) } else { (b, a) }
}
