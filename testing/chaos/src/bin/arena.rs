//! The server that the fault tests run: Tidefall and the list-append game, in one world.

fn main() -> std::process::ExitCode {
    unzoned_chaos::game::arena().main()
}
