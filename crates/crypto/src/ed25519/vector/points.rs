//! Points of the Edwards curve, one in each lane. The addition is right for any two (Hisil and others, 2008).

use super::field::{Element, Fe, Field, Lanes, Words};

/// The curve is y² − x² = 1 + d·x²·y².
const D: Words =
    [0x75eb_4dca_1359_78a3, 0x0070_0a4d_4141_d8ab, 0x8cc7_4079_7779_e898, 0x5203_6cee_2b6f_fe73];
const ROOT_OF_MINUS_ONE: Words =
    [0xc4ee_1b27_4a0e_a0b0, 0x2f43_1806_ad2f_e478, 0x2b4d_0099_3dfb_d7a7, 0x2b83_2480_4fc1_df0b];
const HALF: Words =
    [0xffff_ffff_ffff_fff7, 0xffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff, 0x3fff_ffff_ffff_ffff];

/// (X/Z, Y/Z), with T = X·Y/Z.
#[derive(Clone, Copy)]
pub struct Extended<F> {
    x: Fe<F>,
    y: Fe<F>,
    z: Fe<F>,
    t: Fe<F>,
}

/// (y + x)/2, (y − x)/2 and d·x·y, which cost least to add.
pub struct Affine<F> {
    sum: Fe<F>,
    difference: Fe<F>,
    dxy: Fe<F>,
}

/// The constants, in every lane. It exists only if the processor has the back end.
pub struct Curve<F> {
    pub identity: Extended<F>,
    pub one: Fe<F>,
    d: Fe<F>,
    half: Fe<F>,
    root_of_minus_one: Fe<F>,
}

/// Runs a block with the back end's instructions, which are otherwise each a call.
macro_rules! fast {
    ($curve:expr, $work:expr) => {
        $curve.one.0.with_instructions(
            #[inline(always)]
            || $work,
        )
    };
}
pub(super) use fast;

impl<F: Field> Curve<F> {
    pub const ALL: Lanes = Lanes::MAX >> (8 - F::LANES);

    pub fn detect() -> Option<Self> {
        F::is_supported().then_some(())?;
        // SAFETY: it has just been checked.
        let splat = |words| Element(unsafe { F::new(&[words; 8]) });
        let [zero, one, d, half, root_of_minus_one] =
            [[0; 4], [1, 0, 0, 0], D, HALF, ROOT_OF_MINUS_ONE].map(splat);
        let identity = Extended { x: zero, y: one, z: one, t: zero };
        Some(Self { identity, one, d, half, root_of_minus_one })
    }

    /// See [`Field::new`].
    #[inline(always)]
    pub fn read(&self, lanes: &[Words; 8]) -> Fe<F> {
        // SAFETY: `self` exists.
        Element(unsafe { F::new(lanes) })
    }

    /// Reads two groups of points, unless one is off the curve. As ZIP-215 says, y may be p or more, and
    /// an x of zero may have a sign. Two groups take little longer than one, since each square waits.
    pub fn decompress(&self, encoded: &[[Words; 8]; 2]) -> Option<[Affine<F>; 2]> {
        // x² = u/v, and u·(u·v)^((p − 5)/8) is a root of that or of its negative, if there is any.
        let fractions = encoded.each_ref().map(|group| {
            fast!(self, {
                let y = self.read(group);
                let yy = y.square();
                let (u, v) = (yy.sub(&self.one).mul(&self.one), yy.mul(&self.d).add(&self.one));
                (u.mul(&v), y, u, v)
            })
        });
        let powers = self.to_the_p58(fractions.each_ref().map(|it| it.0));
        let finish = |group: usize| {
            let signs =
                (0..F::LANES).map(|lane| ((encoded[group][lane][3] >> 63) as Lanes) << lane);
            let (signs, (_, y, u, v)): (Lanes, _) = (signs.sum(), &fractions[group]);
            fast!(self, {
                let root = u.mul(&powers[group]);
                let vxx = root.square().mul(v);
                let (right, opposite) = (vxx.sub(u).zeros(), vxx.add(u).zeros());
                (right | opposite == Self::ALL).then_some(())?;
                let x = root.mul(&self.root_of_minus_one).select(right, &root);
                let x = x.negate(x.0.odds() ^ signs);
                let (sum, difference) = (y.add(&x).mul(&self.half), y.sub(&x).mul(&self.half));
                Some(Affine { sum, difference, dxy: x.mul(y).mul(&self.d) })
            })
        };
        Some([finish(0)?, finish(1)?])
    }

    pub fn add(&self, p: &Extended<F>, q: &Extended<F>) -> Extended<F> {
        fast!(self, {
            let (a, b) = (p.y.sub(&p.x).mul(&q.y.sub(&q.x)), p.y.add(&p.x).mul(&q.y.add(&q.x)));
            let (c, d) = (p.t.add(&p.t).mul(&self.d).mul(&q.t), p.z.add(&p.z).mul(&q.z));
            Extended::finish(&a, &b, &c, &d)
        })
    }

    /// The power (p − 5)/8 = 2²⁵² − 3, by way of powers whose bits are all ones.
    fn to_the_p58(&self, bases: [Fe<F>; 2]) -> [Fe<F>; 2] {
        let append = |powers: [Fe<F>; 2], zeros: usize, ones: &[Fe<F>; 2]| {
            fast!(self, {
                let [mut a, mut b] = powers;
                for _ in 0..zeros {
                    a = a.square();
                    b = b.square();
                }
                [a.mul(&ones[0]), b.mul(&ones[1])]
            })
        };
        let two = append(bases, 1, &bases);
        let five = append(append(two, 2, &two), 1, &bases);
        let ten = append(five, 5, &five);
        let twenty = append(ten, 10, &ten);
        let fifty = append(append(twenty, 20, &twenty), 10, &ten);
        let hundred = append(fifty, 50, &fifty);
        append(append(append(hundred, 100, &hundred), 50, &fifty), 2, &bases)
    }
}

impl<F: Field> Extended<F> {
    /// Adds one lane of `points` to every lane, or subtracts it from those that are `negative`.
    #[inline(always)]
    pub fn add_lane(&self, points: &Affine<F>, lane: usize, negative: Lanes) -> Self {
        let (sum, difference) = (points.sum.broadcast(lane), points.difference.broadcast(lane));
        let a = self.y.sub(&self.x).mul(&difference.select(negative, &sum));
        let b = self.y.add(&self.x).mul(&sum.select(negative, &difference));
        Self::finish(&a, &b, &self.t.mul(&points.dxy.broadcast(lane).negate(negative)), &self.z)
    }

    /// The lanes that hold the identity.
    pub fn identities(&self) -> Lanes {
        self.x.zeros() & self.y.sub(&self.z).zeros() & !self.z.zeros()
    }

    #[inline(always)]
    pub fn gather<'a>(single: impl Fn(usize) -> &'a F::Single) -> Self
    where
        F::Single: 'a,
    {
        let [x, y, z, t] = F::gather(single);
        Self { x: Element(x), y: Element(y), z: Element(z), t: Element(t) }
    }

    #[inline(always)]
    pub fn scatter(&self, put: impl FnMut(usize, F::Single)) {
        F::scatter(&[self.x.0, self.y.0, self.z.0, self.t.0], put);
    }

    #[inline(always)]
    fn finish(a: &Fe<F>, b: &Fe<F>, c: &Fe<F>, d: &Fe<F>) -> Self {
        let (e, f, g, h) = (b.sub(a), d.sub(c), d.add(c), b.add(a));
        Self { x: e.mul(&f), y: g.mul(&h), z: f.mul(&g), t: e.mul(&h) }
    }
}
