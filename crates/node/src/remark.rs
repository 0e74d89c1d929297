//! What a command tells its operator beside its output.

/// As `eprintln!`, but it does not panic if that fails. Work must not stop half way for want of a line.
#[macro_export]
macro_rules! remark {
    ($($words:tt)*) => {
        drop(::std::io::Write::write_fmt(&mut ::std::io::stderr(), format_args!("{}\n", format_args!($($words)*))))
    };
}
