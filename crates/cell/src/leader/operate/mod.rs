//! What a leader does for operators: it looks at objects, and carries out their orders.

mod inspector;
pub(crate) mod orders;

pub(crate) use self::inspector::Inspector;
