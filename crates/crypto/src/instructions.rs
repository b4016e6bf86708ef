//! What the fields of both curves ask of the processor.

/// A type whose values exist only on a processor that has certain instructions.
pub trait Instructions {
    /// Whether this one has them.
    fn is_supported() -> bool;
    /// Runs `work` in a function that may use them, so that they can be inlined in it.
    fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T;
}

/// Gives `$field` the instructions of the module `$set`. No value of it may be made without them.
#[cfg(target_arch = "x86_64")]
macro_rules! requires {
    ($field:ty, $set:ident) => {
        impl crate::instructions::Instructions for $field {
            fn is_supported() -> bool {
                crate::$set::is_supported()
            }

            #[inline(always)]
            fn with_instructions<T>(&self, work: impl FnOnce() -> T) -> T {
                // SAFETY: `self` exists.
                unsafe { crate::$set::run(work) }
            }
        }
    };
}
#[cfg(target_arch = "x86_64")]
pub(crate) use requires;
