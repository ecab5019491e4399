//! Storage for large secrets.

use std::ops::{Deref, DerefMut};

/// A secret array on the heap, for values that are moved.
pub type SecretBuffer<T> = Box<SecretArray<T>>;

/// A secret array, aligned to a cache line and zeroized on drop.
///
/// A local variable of this type needs no allocation. It must not be moved, which leaves a copy.
#[repr(align(64))]
pub struct SecretArray<T: Zeroed>(T);

impl<T: Zeroed> SecretArray<T> {
    /// An array of zeros.
    pub const ZERO: Self = Self(T::ZERO);

    /// Allocates an array of zeros.
    pub fn allocate_zeros() -> SecretBuffer<T> {
        Box::default()
    }

    /// Allocates a copy of `value`.
    pub fn allocate_copy(value: &T) -> SecretBuffer<T> {
        let mut buffer = Self::allocate_zeros();
        buffer.0 = *value;
        buffer
    }
}

impl<T: Zeroed> Default for SecretArray<T> {
    #[inline(always)]
    fn default() -> Self {
        Self::ZERO
    }
}

impl<T: Zeroed> Deref for SecretArray<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Zeroed> DerefMut for SecretArray<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Zeroed> Drop for SecretArray<T> {
    /// `Zeroize` would write one byte at a time.
    fn drop(&mut self) {
        self.0 = T::ZERO;
        zeroize::optimization_barrier(&self.0);
    }
}

/// An integer, or nested arrays of integers.
pub trait Zeroed: Copy {
    /// The value with all bits clear.
    const ZERO: Self;
}

impl Zeroed for u8 {
    const ZERO: Self = 0;
}

impl Zeroed for u64 {
    const ZERO: Self = 0;
}

impl<T: Zeroed, const N: usize> Zeroed for [T; N] {
    const ZERO: Self = [T::ZERO; N];
}
