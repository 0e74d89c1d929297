//! Switches for designs that are being compared. `TRIAL_NAME=2` in the environment sets one.

macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            let set = std::env::var(concat!("TRIAL_", $name)).ok();
            set.map_or($default as f32, |it| it.parse().expect("a number"))
        });
        *VALUE
    }};
}
