//! The choice of the field on which `lanes` works. All give the same bytes and the same verdicts.

use std::{env, sync::LazyLock};

#[cfg(target_arch = "x86_64")]
use super::{field::Avx2Field, ifma::IfmaField};
use super::{field::BlstField, lanes::Curve};

/// Names the fastest back end that may be used: `avx2` or `blst`.
///
/// That shows how a lesser processor fares, and is a way round a processor whose spot check stops a
/// guardian. It is off for its cost: about 2.5 and 5 times as much to sign. See journal/curves.md.
const LIMIT_VARIABLE: &str = "HARBORMINT_CURVE";

/// A back end that this processor has.
#[derive(Clone, Copy)]
pub enum Backend {
    #[cfg(target_arch = "x86_64")]
    Ifma(&'static Curve<IfmaField>),
    #[cfg(target_arch = "x86_64")]
    Avx2(&'static Curve<Avx2Field>),
    Blst(&'static Curve<BlstField>),
}

/// Evaluates an expression with the back end's own [`Curve`].
macro_rules! on {
    ($backend:expr, $curve:ident => $work:expr) => {
        match $backend {
            #[cfg(target_arch = "x86_64")]
            $crate::bls::backend::Backend::Ifma($curve) => $work,
            #[cfg(target_arch = "x86_64")]
            $crate::bls::backend::Backend::Avx2($curve) => $work,
            $crate::bls::backend::Backend::Blst($curve) => $work,
        }
    };
}
pub(super) use on;

/// The name of the back end that this process uses.
pub fn backend_name() -> &'static str {
    Backend::best().name()
}

impl Backend {
    pub fn best() -> Self {
        static BEST: LazyLock<Backend> = LazyLock::new(|| {
            let limit = env::var(LIMIT_VARIABLE).unwrap_or_default();
            let limit = limit.trim().to_ascii_lowercase();
            Backend::all()
                .find(|it| it.name() == limit)
                .or_else(|| {
                    // A processor without AVX2 has no IFMA either, so this is never above the limit.
                    Backend::all().next()
                })
                .expect("blst runs anywhere")
        });
        *BEST
    }

    /// All that the processor has, from the fastest down.
    pub fn all() -> impl Iterator<Item = Self> {
        macro_rules! detect {
            ($variant:ident, $field:ty) => {
                || {
                    static CURVE: LazyLock<Option<Curve<$field>>> = LazyLock::new(Curve::detect);
                    CURVE.as_ref().map(Self::$variant)
                }
            };
        }
        let all: [fn() -> Option<Self>; _] = [
            #[cfg(target_arch = "x86_64")]
            detect!(Ifma, IfmaField),
            #[cfg(target_arch = "x86_64")]
            detect!(Avx2, Avx2Field),
            detect!(Blst, BlstField),
        ];
        all.into_iter().filter_map(|detect| detect())
    }

    pub fn name(self) -> &'static str {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma(_) => "avx512-ifma",
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(_) => "avx2",
            Self::Blst(_) => "blst",
        }
    }
}
