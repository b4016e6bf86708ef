//! What the guardians and the reserve hold.

/// How far a folder, a row or a run file has come with X.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Step {
    #[default]
    Nothing,
    Notarized,
    /// Its vote to finalize, with the block's data.
    Voted,
    /// The block is applied, and its certificate saved.
    Applied,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Guardian {
    pub folder: Step,
    /// The folder is a copy or empty, so only a fresh block opens it.
    pub is_copy: bool,
    pub is_open: bool,
    pub run_file: Option<Step>,
    pub row: Step,
    /// The row that this process believes the reserve to hold.
    pub known_row: Step,
    /// For the checks: what its key has done, and whether its folder has gone back since it was open.
    pub has_voted: bool,
    pub has_signed: bool,
    pub went_back: bool,
    /// The folder that it had before it went back, while that is set aside.
    pub true_folder: Option<Step>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct State {
    pub all: [Guardian; 7],
    pub is_final: bool,
    pub has_receipt: bool,
    /// At some moment since the receipt, no folder held X.
    pub all_forgot: bool,
}

pub struct Label(pub u8, pub &'static str);

impl std::fmt::Display for Label {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let who: Vec<_> = members(self.0).map(|it| &"ABCDEFG"[it..=it]).collect();
        f.write_str(format!("{} {}", who.join(","), self.1).trim())
    }
}

pub fn members(set: u8) -> impl Iterator<Item = usize> {
    (0..7).filter(move |it| set >> it & 1 == 1)
}

/// One number for the whole state, since hashing is most of the search.
impl std::hash::Hash for State {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        let flags = [self.is_final, self.has_receipt, self.all_forgot];
        let mut bits = flags.into_iter().fold(0, |bits, it| bits << 1 | u128::from(it));
        for it in &self.all {
            let run_file = it.run_file.map_or(4, |it| it as u128);
            bits = bits << 9 | run_file << 6 | (it.folder as u128) << 4 | (it.row as u128) << 2;
            bits |= it.known_row as u128;
            bits = bits << 3 | it.true_folder.map_or(4, |it| it as u128);
            let flags = [it.is_copy, it.is_open, it.has_voted, it.has_signed, it.went_back];
            bits = flags.into_iter().fold(bits, |bits, it| bits << 1 | u128::from(it));
        }
        hasher.write_u128(bits);
    }
}

impl State {
    pub fn with(mut self, index: usize, guardian: Guardian) -> Self {
        self.all[index] = guardian;
        self
    }
}
