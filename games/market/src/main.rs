fn main() -> std::process::ExitCode {
    market::game().main()
}
